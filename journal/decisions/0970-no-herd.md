# When all uplinks narrow together

In herd.yaml every receiver's uplink falls from 1,000 to 130 Mbit/s and gains 15 ms, at one instant. Four receivers in five changed parents at once. With 993 real receivers
the trees grew to a depth of 21, and 403 were late. **The herd is gone and the large fleet is on time. The p99 of 300 ms is not reached.** All figures here are simulated.

## Four causes

The nodes' estimates, printed five times a second beside the truth, showed that the narrowing does less harm than the 15 ms. Each node took the longer path for something else.

| taken for | so | mend |
| --- | --- | --- |
| A dead parent | It asked another, and moved although the parent had answered meanwhile | The move is cancelled |
| An overdue piece | 2,500 pulls in the first second, each one more child of a full uplink | A pull waits longer, for each hop, by the queue that the other lanes meet |
| Noise | A shortest round trip is remembered for 30 to 60 s. Noise earns up to 2.5 times the limit, and hides a slow train | What the last two small messages both waited is taken off, unless the host explains it |
| A slow uplink | The first timings read low, and the noise kept later ones from raising them | An uplink that keeps up with no queue has 1.3 times its load |

**The depth came from the last two.** In fleet-herd.yaml an uplink carries 6 lanes and has room up to 5. The fifth of the fleet whose lines had been too weak to relay never found that they had grown,
which leaves 4 lanes a node: just what the fleet takes. The others believed in 0.8 of theirs. So only leaves had room, and each child that was shed hung itself at the end of a chain.

## Numbers

herd.yaml, cut to two events in 26 or 30 s, so that its p99 is higher than the whole file's. Commas separate seeds.

| | p99, ms | share that moves at once |
| --- | --- | --- |
| Before | 590, 623 | 0.81, 0.82 |
| The cancelled move (30 s) | 561, 602 | 0.21, 0.20 |
| The same (26 s) | 623, 700 | 0.18, 0.24 |
| And the floor under the capacity, at 1.15 | 537, 651 | 0.16, 0.18 |
| And the path that is no noise, with the floor at 1.3 | 477, 528 | 0.33, 0.38 |
| The floor and the later pulls | 410, 594 | 0.12, 0.16 |
| **All four** | about 350, 450 | 0.20, 0.28 |
| Told the true uplink at once | 215, 217 | 0.24, 0.26 |
| Told it 200 ms late | 385, 455 | 0.23, 0.23 |

The last row is why a better estimate alone cannot reach 300 ms: the trees have queued too much before any node can know.

One event of fleet-herd.yaml had 1.2 million late pairs and a worst wait of 3.4 s. The cancelled move left 0.5 million and 2.5 s.
With all four mends none is late, the worst wait is 1.6 s, and the depth 12. The whole of herd.yaml has a p99 of 373 ms for 639, and a share of 0.26 for 0.72.

## What lost

| option | result |
| --- | --- |
| Lend only within the share | The best for the herd, 365 ms with the rest. But depot-storm.yaml's p99 rose from 100 to 136 ms |
| Refuse or end pulls once all four parents show a queue | No gain. The overdue lane's parent has shown nothing yet |
| Lower the limit while children have a backlog, so that it is made up | 659 and 700 for 561 and 602: more moves |
| A share that follows the capacity at once | 831 and 885 |
| No doubt; no noise at all | 639 and 545; 483 and 469, with a share of 0.4. Busy hosts need both |
| Let trains raise the capacity in full on a longer path | The weak fifth finds its lines within 2 s, and the depth is 11 for 15. But one run was late, by 21 ms. It is the next thing to try |

The estimate was mended and not rebuilt, and control traffic has no budget yet. A train timed by the gap between two arrivals at the neighbor would not depend on the path's length at all. It was not built.
