# An acknowledgment for the bytes that were sent

**The problem.** The client table knew numbers, not bytes. Other bytes under a used number got the first command's index and
were never delivered, and any name could send under any id. Two scripts showed it from outside.

## Telling a repeat from other bytes

| option | verdict |
| --- | --- |
| Read the first command back from the log | Not built. It is exact and needs no new format, but a trim would end the retry window early, and an answer would wait for a disk |
| The sequencer compares, and gives a verdict "conflict" | Not enough. A call hears the outcomes of all attempts under its id, so it would take another's "committed" for its own, before its own attempt is ordered |
| **Outcomes carry a digest, and each call's session compares it with what it sent** | Chosen. It covers `Submit`, `Pipeline` and the Go client alike, with no change to a caller |

The digest is XXH64, 63 bits of it. It has no key, since only an id's owner can send under it. It decides nothing about the
order, so cores that know different digests cannot diverge. That matters for format 1, whose checkpoints have none: a core
works them out from the last GiB of blocks before the checkpoint.

**A wrong guess:** that a command without a digest could be called expired. The released folder in the tests has a repeat whose
block is trimmed, and it is owed its index. So an unknown digest matches any bytes, as it did in format 1.

| ns for a command of 1 KB, 3 runs on a busy machine | 265f100 | now | of one processor, at 40,000 a second |
| --- | --- | --- | --- |
| `BenchmarkApply`: on each core | 122 to 126 | 308 to 366 | 0.8% more |
| `BenchmarkPipelined`: client, intake and sequencer | 2,663 to 2,869 | 3,440 to 3,838 | 3% more, over all cores |

A remembered command takes 16 bytes in place of 8, and 9 or more in a checkpoint in place of 1 or more. Checkpoints now
wait for 128 bytes of stream for each, not 64.

## Tying an id to a name

The table must follow from the blocks, and those held no registrations.

| option | verdict |
| --- | --- |
| A hash of the name in the id's upper bits | Not built. It needs no table, but leaves about 20 bits for the hash, and such ids do not fit a JSON number |
| The intake looks the owner up | Not built. A core that lags does not know the id yet |
| An entry that names the sender, between a batch's commands | Not built. Each would split the slices that a block is stored as |
| **A batch begins with its senders, and a block ends with its registrations** | Chosen. Readers take as many entries as the header counts, and never see the rest |

A block whose registrations all come from batches of format 1 gets no such end, because a core of that format may have cut it already.
