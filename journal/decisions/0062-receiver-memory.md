# A receiver's memory: blocks outside the heap

**The problem.** A receiver must stay under 200 MiB at peak and 80 MiB at night, whatever its neighbors and its
application do. With 64 MiB of blocks on the Go heap it peaked at 160 MiB in a healthy run, and at 179 MiB in one that
had fallen behind: the collector lets the heap grow to twice what is live. Each MiB that a stuck neighbor pinned would
have counted twice as well.

| option | peak, 14 receivers at 40,000 commands/s | |
| --- | --- | --- |
| The heap (5c07a02) | 160 and 162 MiB | Simplest, and no slice can ever change |
| A lower `GOGC` | not run | It belongs to the process, and an embedded receiver must not set it for its application |
| A pool on the heap | not run | Pooled buffers are live too, so small garbage would grow to the same goal, only more slowly |
| An arena outside the heap (a9cf06a) | 92 and 93 MiB | Chosen. No change in processor time could be measured |

The arena lends the lowest place that fits. Size classes would have had to return pages to the system and fault them
in again as block sizes drift.

Reuse is how a verified block could turn into other bytes, so its users are counted: the connection, the machine, each
send queue, each cursor. The count belongs to the block and not to the buffer, so a late user panics. Applications get
copies from `Subscribe`; only `SubscribeBatches` lends, and says so.

The room that this freed went to the cache, now 96 MiB, because [catching up](0055-catch-up.md) needs a wide window.

## New memory is not free

Runs that began at peak load fell behind, and runs that ramped up to it did not. One cause: the first write to a page
cost 1.1 CPU-s/GB on the test machines, against 0.2 for a page in use. Huge pages made it 4, with stalls of 10 to 18 ms.
A receiver wrote 96 MiB of new memory in its first seconds at peak, all receivers at once.

So only blocks younger than P/3 may grow the cache at full speed, and beyond them it grows by a sixth of what comes in.
In the second and third second of peak load, three runs each, 14 receivers spent 5.1 to 5.2 CPU-s/GB before and 4.3 to
4.5 after. The price is that a node holds less for its neighbors during its first ten seconds under load.

## Bounds

| what | bound |
| --- | --- |
| Blocks that the machine holds | 8 s of the stream, within 32 and 96 MiB. The first rule was 512 blocks, and with large, rare blocks at night a receiver that read history reached 133 MiB |
| Blocks in send queues, and frames that are arriving | 32 MiB for all neighbors together. Past that, the one that pins most is dropped |
| A stalled subscriber | One block, for each of at most 256 |

The second bound was missing at first. The machine allows 12 MiB for each neighbor, which looked enough, but it also
allows 128 neighbors.

The third is the weak one: 256 subscribers that stall at different places, each on a block of the largest size, pin
more than the whole budget.
