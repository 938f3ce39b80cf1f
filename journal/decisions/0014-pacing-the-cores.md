# How often the cores batch and propose

*Parts of this design were replaced after 265f100: see [93](0093-the-waits-before-a-block.md).*

## Problem

Every slot makes each core sync once and send six statuses, so a core's cost is per slot far more than per byte. Seven
cores with no receivers used 14 CPUs at peak, and with 100 receivers the 32-core machine saturated: queues grew, relays
fell behind, and the run never recovered. A core's profile was flat: 27% in system calls, 21% in Go's scheduler, 9% in
the protocol.

## Steps

| change | CPUs per core at peak |
| --- | --- |
| Batch and propose every 1/32 of a commit time (1.3 ms) | 2.0 |
| Every 1/12 (3.6 ms) | 1.47; commit p50 41 to 44 ms |
| No sync of its own for a block's record; a full slot no longer bypasses the pace | not measured alone |

Then with 100 receivers at peak and no faults, 10 s after a ramp, three runs each on a machine that ran nothing else. The
p99 is the mean of each second's, submit to delivery, in ms.

| threads of a core | pace | block | CPUs per core | commit p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 8 | 3.6 ms | 128 KiB | 1.25, 1.27, 1.24 | 109, 93, 68 | receivers fell behind in all three |
| 2 | 3.6 ms | 128 KiB | 0.91, 0.89, 0.89 | 56, 57, 57 | 828, 438, 227 |
| 2 | 7 ms | 128 KiB | 0.77, 0.77, 0.79 | 57, 57, 56 | 141, 143, 112 |
| 2 | 7 ms | 244 KiB | 0.78, 0.80, 0.78 | 59, 56, 56 | 149, 129, 120 |

Chosen then: 1/6 of a commit time, at most 10 ms, and blocks of 128 KiB. The lab gives a core its share of the machine's
CPUs as threads, at least two.

## What it costs

On machines with CPUs to spare the slower pace adds about 7 ms to a commit across regions, against the first setting.
A lone command pays nothing: the pace only spaces a batch from the one before.

## The parts of a commit

A traced build timed each batch, with the links and load of `peak.yaml` and the leader in the middle. These are the
western cores, whose clients set the p99; median / p99 in ms, one run each.

| part | 6 receivers | 100 receivers, machine 68% busy | the links alone |
| --- | --- | --- | --- |
| Time between two batches | 8.1 / 8.5 | 8.5 / 10.6 | |
| To the leader | 21.4 / 23.2 | 21.9 / 28.0 | 20 |
| Wait for the next proposal | 3.1 / 5.6 | 3.3 / 6.7 | |
| Proposal to decision | 23.5 / 28.6 | 25.3 / 42.4 | 22 |
| of which the core's own sync | 1.0 / 1.9 | 1.3 / 6.8 | |
| Decision to the end of its block | 0.0 / 5.6 | 0.0 / 9.5 | |
| Submit to acknowledgment, all clients | 48 / 64 | 51 / 77 | |

A client adds 2 ms of link and up to 3 of gathering. Lost packets hardly show, since a neighbor has the batch. On a busy
machine the tail grows most at the decision: the west needs all four of its nearest votes, so it waits for the slowest.

The largest part that the links do not cause was the wait for a batch to close. Forced settings with six receivers:

| batch, proposal every | commit p50 / p99 | delivery p99 | CPUs per core |
| --- | --- | --- | --- |
| 1/6 of a commit (two runs) | 46 / 64, 48 / 63 | 74, 74 | 0.81, 0.85 |
| 3 ms, 1/6 | 45 / 59 | 70 | 0.89 |
| 1/6, 3 ms | 44 / 61 | 72 | 0.90 |
| 3 ms, 3 ms | 43 / 57 | 70 | 1.01 |

Batches now close after 1/12 (94432f9), and slots stay at 1/6. The same comparison with 100 receivers was drowned by other
work on the machine, so what it costs there is not known.

All but the first of these runs also ended a block with the last slot of each round of proposals, so that no rest waited
for the next round. That took the 90th percentile of that wait from up to 5 ms to 1, left the p99 of delivery at 74, and
was not kept.

In the [side-by-side run](../measurements/0080-peers-side-by-side.md) across regions, the p99 of delivery without faults was 93 to 141 ms
against etcd's 57. Agreement's part was 41 ms, and the wait for a block's end 16. The rest was receivers that had first
taken their lanes from cores 30 and 70 ms away, and moved one lane in two or three seconds.

## Who sets the main number

In a copy of `storm.yaml` with 12 receivers, a second's p99 of commits is 60 ms until the leader's power is cut, and 90 to 100
from then on. That third of the run sets the p99, far more than the two takeovers.

With one core left in the middle, a western client needs an eastern vote. That is 70 ms wherever the leader sits. The
client's link, jitter and a sync make it 78. The rest is three waits: up to 4 ms in the client, 7 for the batch and 7 for the
slot. The table has the median second after the cut, at 40,000 commands a second, one run each.

| variant | commit p99 | delivery p99 | CPUs per core |
| --- | --- | --- | --- |
| As it is (two runs) | 93, 93 | 95, 95 | 0.72, 0.75 |
| A second copy of each batch to a leader with no neighbor | 92 | 95 | 0.75 |
| Shorter batch waits on far cores only | 91 | 94 | 0.74 |
| Waits of one and two syncs, down to a third | 91 | 95 | 0.78 |
| Half the waits (3b63c63) | 86 | 90 | 0.98 |

Only the last is more than noise, and the others were scratch builds. With 100 receivers on a machine that was 80% busy it gave
a p99 of 1,139 against 181, one run each with other work going on. So nothing was changed. At 4,000 commands a second, waits
of one and two syncs took 4 ms off a commit and 1 to 3 off a delivery, for 0.81 CPUs in place of 0.47. A block's wait is
the larger part there, and shortening it costs every receiver.

## Wrong guesses

- That batching for less time would always lower the p99. Where processors are shared, it raises it severalfold.
- That the protocol's own code would matter. Most of the cost was waking threads, and six idle threads were a quarter of it.
- That lost packets set the tail once the leader has no neighbor to fetch from. A second copy changed nothing.
- That larger blocks would relieve the receivers at peak. They used 4.0 CPU-s/GB either way.
