# Relays pay for depth

**The problem.** In the herd every hop takes 31 ms, so a p99 of 300 ms allows six hops and no queue. I had looked at queues and estimates. Then I counted, for each depth, how many places were held by a node that relays that lane.
All figures are simulated, for a zone of 200 receivers.

| depth | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Relays, of all places | 20 of 48 | 41 of 124 | 50 of 207 | 38 of 239 | 15 of 157 | 1 of 47 | 0 of 2 |
| With 12 times the weight | 27 of 51 | 82 of 162 | 50 of 394 | 5 of 195 | 0 of 22 | | |

Leaves held most places near the cores. A hop cost a relay 40 to 60 ms, a parent over its share charged hundreds, and a move had to save a quarter of the price. So relays did not in fact outbid leaves.

A larger weight also multiplies a long link's delay, which could outweigh the charge for another zone. So a relay pays for each hop instead.

| change, [weighed as in 1160](../measurements/1160-what-a-full-line-carries.md) | p99 of one narrowing | also |
| --- | --- | --- |
| **25 ms a hop for each doubling of the nodes below; and 50 more** | −9%; −12% | Both together take 13% off a crowd's p99 |
| **A pull waits for each hop by what the way to the node has grown** | −6% | Pulls were 13 to 19% of all bytes in the first 200 ms |
| **A core cuts its estimate only after 300 ms behind its load** | | A like rule gained 3%, within the noise. When paths grew, Acks paused, and three of seven cores believed in 8 to 21% of their uplinks |
| Cores feed 30% more | −9% | Lost: they may send only 3.5 copies at night |
| Timing weak, idle uplinks more often; a lower limit under a queue; no loans or trains from a busy uplink; no move to a deeper place; the longer way in the price | Within the noise | |
| Trains that count in full on a longer path | −2%, but +23% on noisy hosts | Lost |

The charge drew relays to the cores, of which one sent 5.0 copies to 600 receivers at night, for 3.3. With a core's charge for load doubled it sent 3.0, and with four times 2.8. It is three times.

All together, herd.yaml's p99 is 315, 305 and 328 ms, for 352, 346 and 354. The share that moves at once is 0.23 to 0.26, for 0.24 to 0.27.
fleet-herd.yaml has no late pair, a depth of 6, a p99 of 369 ms and a share of 0.18. Both **miss** their targets.

**Wrong guess.** Relays seemed to believe in 7 lanes where 6.3 fit. Part of that was my short warm-up: for some seconds after a step, the stream's rate reads up to a tenth low.
**What is left** is a relay with 6 lanes on a line of 6.3. The 100 ms of queue that it gathers before it knows take 2 s to drain.
