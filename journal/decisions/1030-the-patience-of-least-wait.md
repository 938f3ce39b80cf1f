# The patience of least wait, and the rest of a takeover

## Problem

The heir waited for [twice the longest stall](0155-patience-follows-stalls.md), so that the leader would seldom change. In storm.yaml the longest gap between commits
was then over 100 ms, and 94% of the worst waits lay around the leader's two faults.

## The roofline

The leader and its heir are in the middle, and P is the patience. The east promises at P + 17 ms, the heir leads at P + 33, and the east decides at P + 48.
The old leader's slots are decided until 30. So the gap is P + 18, and proposals stop for P + 33. Clients have left the dead core by 30, and add nothing.
An heir in the east would lead only at P + 47, so the place stays.

## Patience

The waits in a gap add up to half its square. The heir keeps a histogram of each core's stalls, and takes the P at which those and one failure would have cost least.

Simulated with `RunStorm` for 18 s, four seeds each. Cores stall five times a second, by a Pareto tail. Waits are from submit to the decision at each core, in ms.

| patience | stalls from 3 ms: mean, p99 | longest gaps | stalls from 8 ms: mean, p99 | longest gaps | takeovers |
| --- | --- | --- | --- | --- | --- |
| Twice the longest stall | 42.9, 82.2 | 93, 57, 62, 92 | 46.8, 145 | 200, 151, 173, 176 | 2 |
| That, capped at a round trip | 42.8, 81.0 | 63, 47, 62, 67 | 45.7, 103 | 42, 66, 98, 75 | 2 to 4 |
| **Least cost** | 42.8, 81.1 | 51, 46, 60, 50 | 45.7, 106 | 69, 66, 97, 74 | 2 to 4 |
| 15 ms | 43.1, 80.5 | 41, 47, 40, 41 | 47.1, 102 | 44, 88, 192, 47 | 10 to 20 |
| 23 ms | 42.7, 80.6 | 46, 45, 66, 46 | 46.6, 102 | 35, 68, 172, 74 | 4 to 8 |
| 40 ms | 42.7, 81.0 | 63, 61, 79, 66 | 46.1, 103 | 63, 67, 101, 74 | 2 to 5 |

The optimum is flat, and only the old rule is far from it. Least cost was kept over the cap for its shorter gaps on mild stalls.

## The leader is also a relay

`TestATakeoverCostsLittle` had a gap of 70 ms for 45 on a few seeds. Batches between east and west go through the middle. Those given to the dead leader were lost,
and when all of the east's copies were, the heir's first proposals waited for a pull.

| step | by itself |
| --- | --- |
| No relaying through a core that is silent, before it counts as gone | The long gap seemed gone in 80 seeds. That was luck: it came back with the next change |
| Pull without waiting after a takeover ("Await no push through a leader that has just failed") | 70 for 71, and a flurry of requests. Removed |
| **The leader passes on what a silent relay should have** | 42 for 70, which is the roofline |
| Pull a far core's batch from next door at once | 0.5 ms off the simulated p99 with a core dead. In real runs a voter's median wait for a batch was 1.0 and 0.6 ms, for 1.7 and 1.3 |
| Complaints that the heir does not share must last | No takeover in 24 returns of a region over queues of 50 ms, for 3 |

## Real runs

storm.yaml cut to 30 s, which doubles the faults' weight; logs in memory, in turn. The first run before fell seconds behind in its warm-up.

| | p99 | p99 after a fault | longest gap |
| --- | --- | --- | --- |
| Before | 2,376, 154, 165 | 1,778, 218, 217 | 347, 108, 111 |
| Up to "Relay no batch through a core that has fallen silent" | 151, 145, 139 | 175, 195, 200 | 69, 88, 94 |

**The gap of 65 was missed.** A trace on a full machine then showed a patience of 80 ms: its floor, twice the link's usual gap, overrode the choice. That floor is now the usual gap and 10 ms.
Neither that nor the leader's passing on has been timed with real processes.

## Left

- The first vote after a takeover waits for the whole backlog to be written: 8 to 20 ms in that trace.
- With queues of 15 ms the leader still changes in about half of a region's returns.
- Acceptors that count the promises themselves could save the middle and the west 30 ms. That is another Paxos, and was not built.
