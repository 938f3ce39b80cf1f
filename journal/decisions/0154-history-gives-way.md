# History gives way to agreement

## Problem

In brownout.yaml commits had a p99 of 324 ms, and the leader changed three times. While the fleet caught up, every core sent as much as its line
took, and the line had a queue of 40 to 80 ms. Each of gossip's windows aims at 10 to 20 ms, but each has a floor, and a core has many children.

Most figures here are *virtual*: the real cores, receivers, clients and shaper in one process, on sockets in memory, under `testing/synctest`. That was a scratch build, since the
runtime must be patched to count a wait for a mutex as idle. It shows no cost in processor time, and no noise. The agreement simulator has neither receivers nor the lab's lines.

## Options

| option | result |
| --- | --- |
| Mark agreement's sockets, and have the shaper serve them first | Not built. A mark counts only where the queue is in the host's own kernel. A cloud's cap or a site's router ignores it, so the gain would have been the lab's alone |
| Gossip's policy holds pieces back | Not built. A piece that is held back is advertised and pulled. It would also cover none of a core's other senders |
| Limit all of gossip at a core | Not built. A wrong estimate would starve the live stream |
| **One rate for all that a core sends to those who are behind** | Chosen. It covers pieces older than 500 ms, late cores' blocks, subscribers that read the log, and snapshots |

Each core tells each other the mean delay of its latest batches, by bytes. The sender cuts its rate by 30% while that is high, and regains it in about a second.
Gossip is told nothing: to it the uplink looks slower for laggards.

## Numbers

Commit p99 in ms. Commas separate runs.

| case | without | with | price |
| --- | --- | --- | --- |
| brownout.yaml, cut to 90 receivers; virtual; blocks of 20 ms | 188 | 88 | Catch-up 10.0 s for 9.8 |
| The same with small pieces, pulls and zones | 75, 62 | 59, 60 | |
| depot-storm.yaml's lines; a central core returns after 4 s, and six receivers after 6; virtual | 96, 94 | 87, 82 | The core is level after 4.3 and 3.8 s, for 1.3 and 1.6 |
| brownout.yaml whole, real processes, 1e1526e, in turn | 74, 73 | 65, 66 | None: catch-up 24 and 21 s, for 30 and 23 |
| power-returns.yaml, the same | 77 | 72 | Catch-up 17 s for 19. The p99 to delivery was 328 for 234, in one run each, and was not traced |

The leader stayed in all. One earlier pair of whole runs, before pulls and zones, went the other way: 86 without and 105 with, and a catch-up of 13 s against 16.

**Small pieces took most of the problem away by themselves.** A window's floor is a few pieces, and those fell to a quarter.

## Wrong guesses

- **That the least delay over all peers is the uplink's.** Some peer always gets only small batches, which pass a fair queue. The rate was hardly cut, and the p99 was 135. It is now the second highest.
- **That the median of the usual delays covers a busy host.** Those come in bursts. With 13 nodes on a few crowded processors, a new receiver took 12.1 s to catch up, against 5.4. The bar is now
  twice the 95th percentile, learned only while little history is sent. With that, on three and four processors, it took 4.4 and 3.5 s against 4.4 and 2.9, and on crowded ones 3.7 twice against 2.4 and 2.9.
- **That half a stream is floor enough.** A late core then never gains. Its parent sends at least one and a half.

## Not solved

- A core that sends no batches has no signal and no limit. Its votes pass a fair queue, but wait in a plain one.
- The live stream is not held back. A lone core in the middle sends 115 Mbit/s for agreement in depot-storm.yaml, and gossip's share comes on top: a queue of 1 to 3 ms.
