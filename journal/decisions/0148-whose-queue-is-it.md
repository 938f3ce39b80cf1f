# Whose queue is it?

## The problem

Three simulated cases failed on a fifth to a half of their seeds: a fleet that is paused and resumes, a region that returns, and a fleet that is short of processor time for three seconds.
Each had been mended in parent choice before. A dump of every node's state at a few moments showed one cause: cores with lines of 250 MB/s believed that they had 40 to 100.
They shed their children, who had to import from other regions, and each move cost more copies.

## The wrong assumptions

| assumption | mend | without and with |
| --- | --- | --- |
| Laggards that take little show that the line is full. They were paused | Only children that are heard from count | Paused fleet: 8 of 12 over the limit on copies between regions, and 0 |
| A piece that waited in a stalled child waited in the uplink | The child puts that down to itself | The same case: 0.23 and 0.16 copies |
| A queue that pieces meet is the uplink's. But a window keeps up 20 ms wherever the way is narrowest, and a laggard's own downlink is that | Those 20 ms are no evidence | Short of processors: 14 of 26 failed, and 1. Returning region: 3.5 and 3.2 s |
| Nor is the wait for a child's processor | Four of its waits are taken off | With the last: 0 of 26 |
| Only a link with no byte unacknowledged can be timed. Any link that has ever carried a piece has some, so a restarted core in a small zone never timed its line, and took it for 3 MB/s | Any link that awaits no Ack will do | Hard chaos scenarios: the longest wait fell from 882 to 850 ms on average. On ordinary chaos seeds one set got worse and one better |
| One answer after a pause of 3 s is a round trip | It counts for at most two timeouts | Paused fleet: p99 155 and 132 ms |

The third, fourth and last rows are from the seeds on which the options were compared. [The last table of the next entry](../measurements/0149-each-change-by-itself.md#unused-seeds) has unused ones.

The paused fleet then took 4.3 s to catch up, where it took 3.5 by importing more.

## Too much was excused

At f00245e **herd.yaml broke the 2 s in three real runs of three**, and in four simulated ones of four where 61b4aa9 had none. No set that judged these changes narrows every uplink at once, and that scenario was not run before.
Relays found out too late that their uplinks had shrunk, and the roll call after each lost parent added to the jam.

| herd.yaml, simulated and cut to two events, three seeds | p99, ms | late runs |
| --- | --- | --- |
| As at f00245e | 1,163 to 1,491 | 3 |
| Only a laggard's queue is excused | 807 to 1,044 | 2 |
| No roll call for a lost parent | 1,098 to 1,270 | 3 |
| **Both** | **729 to 922** | **0** |

That gives back some of the gain: of unused seeds, 1 of 10 short fleets and 1 of 20 returning regions fail.

**On real processes it is still late.** One whole run at 70fa894 had a p99 of 2,212 ms and 1.5 million late deliveries. One at 61b4aa9 right after it had 1,606 ms and 0.3 million, so the fault is older, and may have grown.
Work waited for a processor half of the time in both. The simulator shows neither, and the cause has not been traced.

## What lost

These are switches in 560c078.

| option | result |
| --- | --- |
| Time the uplink also while it seems busy, if a child has just met no queue (`clear`) | The first guess for the core at 3 MB/s, and wrong. Trains on a busy line read low: the returning region failed 13 of 48, against 1 |
| Let slow pieces only call for a train (`ptrain`) | 5 of 26 short fleets failed, and the paused fleet crossed more |
| Take off 10 ms, and only in place of what the child reports (`pq`) | 4 of 26 |

## Left

On real processes, fleet-night.yaml [collapsed](../measurements/0190-what-fills-the-machine-at-night.md) when the cores had priority over the receivers. That looks like the same cause, and was not run again.
