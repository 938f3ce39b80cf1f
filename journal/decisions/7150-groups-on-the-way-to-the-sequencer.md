# Groups on the way to the sequencer

The sequencer judges a group. The client and the intake must bring it there whole, with its condition, and bring one verdict back.

## A core of v0.5.0 must not commit a group

It ignores fields that it does not know.

| option | |
|---|---|
| Commands stay in `commands`, and a new field marks the groups among them | Mixed traffic fills a request best. But one mistake in the negotiation, in any language's client, commits without the condition |
| **Groups in a field of their own, after the plain commands** | An earlier core drops them and commits nothing. A plain command behind a group needs the next request |

On top of that, each response says `takes_groups`, and the client sends none on a call without it. If the core in use serves and says
no, the client refuses the groups that no core can have logged. One that a core has taken waits for another core. The first
tests passed without the check in the window, because the refusal came first. Only a group that is under way shows it.

Against real cores of v0.5.0, and against upgraded ones before `finalize`, `submit` refused at once and committed nothing.

## Judging the position's history

| option | |
|---|---|
| All that a subscription does: the forks, and then the block that the proof names | One read of the log for each position. The block only overrules the forks for the last commands before a crash that cost disks |
| **The forks of the last finished block** | One comparison as a rule, under a lock that the request holds anyway. In that rare case the caller is told "other history", and reads again |

The last *finished* block, because the open one may begin a branch that no header shows yet.

A position that the core has not reached may be from a faster core, or from nowhere. A timeout would reject right positions at a slow
core, and hold a wrong one for its whole length. So the intake begins a read index, and waits for that or for the block. Only that call waits.
Callers without an id share one client of the core's, so they wait before they join it.

A subscription takes the epoch 0, and 1, in any history. A condition that did could win on an index of other commands. So 0 is refused, and
1 passes only where it is the history's own. The stream's beginning needs no epoch, since it means the same everywhere.

The anchor was first set when the position was judged. But a large group may then wait 4 s for its turn, and an anchor lasts
4,096 blocks. It is now renewed when the group leaves the queue, unless the forks have changed since.

## One answer for a group

A first version kept a tally for each group, since the cache may know one part and only the log the rest. Once each number's digest covered the whole
group and its place in it, a verdict on any one number became the group's, and the tally was deleted.

## Sessions

| option | |
|---|---|
| The sum leaves rejected commands out | An input no longer lines up with the numbers, so an outbox with several groups under way cannot be checked |
| The sum has them all, and nothing else is kept | `submit --session`, run again, skips a rejected group and exits 0 |
| Send the last number again, to learn its verdict | A second round trip at each start, and no answer after a trim |
| **The sum has them all, and an opening tells the last rejected number** | One number for each client |

## Refused, although the sequencer could judge them

A condition that covers no key, and keys to check without a position, look like a guard and are none. An unknown field may be a later
version's condition.

## Costs

All on an AMD EPYC with a load of 35 to 55 on 32 processors, so small differences mean little.

Plain commands, in processor time of the client, the intake and the sequencer, on one processor, alternately, ten runs each (`BenchmarkPipelined`, `BenchmarkLoneCommand`).
"Before" has the sequencer's judgement already.

| µs a command | before | after |
|---|---|---|
| pipelined, first series | 4.00 (3.77–4.24) | 4.22 (3.77–4.42) |
| pipelined, second series | 3.98 (3.69–5.21) | 3.98 (3.64–5.73) |
| alone | 51 (46–58) | 51 (43–56) |

Keeping the client's entry at 128 bytes, in place of 144, gained nothing that could be measured (4.02). Reading a proof's checksum without a copy
took a group of one from 23 allocations to 19, and from 4.5–5.4 µs to 3.7–4.7 (`BenchmarkPipelinedConditions`, three runs each).

Three cores and a Go client on four shared processors, 100 bytes under distinct keys, 3 s a run, with a position at most about 20 ms old:

| callers | plain, a second | with a condition |
|---|---|---|
| 1 | 696 (median 1.3 ms) | 613 (1.2 ms) |
| 64 | 24,000 | 20,900 |
| 1,024 | 119,000; 143,000; 150,000 | 52,000; 96,000; 99,000 |
