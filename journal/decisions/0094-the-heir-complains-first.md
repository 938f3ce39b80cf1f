# The heir complains first

## Problem

The longest gap between commits was 95 ms, and [73 to 270% behind](0015-fixed-timeouts.md) the best fixed patience.

## The roofline

With the leader and its heir in the middle, the east gives up on the leader 15 ms and a patience after its last word, and promises.
The promises reach the heir, and its first proposals the east, 30 ms later. The old leader's last slots were decided until 15 to 30 ms
after it fell silent. So the gap is the patience and 20 to 35 ms. On one site it is the patience and two syncs.

A needless takeover therefore loses one round trip at most, once. Making it free would take a first phase that runs before the
promise, which is another Paxos. Nearly all that could go was patience, and it was long for four reasons.

| cause | now |
| --- | --- |
| One verdict served both to give a core up, which changes routes, and to complain. It had to outlast a lost packet, and three times a pause | The heir has a patience of its own, twice the pause. The others join it only if they too hear nothing, so a stall on one link, or on all long ones, starts nothing early |
| Three beats of 10 ms were the least | The leader beats every 5 ms, and two beats are the least |
| Silence was looked at every 5 ms, and a majority waits for its last member | A plan says when it expires |
| As the others turned deaf to the leader, its way to a majority seemed to grow, and with it the beat that it was allowed. Patience rose to 80 ms in the middle of the silence | What follows from a core's place is worked out only when it is heard (d9dec94) |

The last was found because the first build's gaps were either 50 or 90 ms. It is the loop of the earlier entry in another place.

## Numbers

Longest gap in ms, with one pause and one power cut in a run; three runs each, in turn.

| | before | with 676e016 | and d9dec94 |
| --- | --- | --- | --- |
| storm.yaml cut to 14 s, 45 receivers | 94, 95, 99 | 91, 57, 33 | |
| The same with 100 receivers | 260, 118, 116 | | 77, 74, 63 |
| Peers, three regions, a crash | 101, 100, 103 | | 57, 64, 63 |

At 4,000 commands a second with three to six receivers, three runs at a time on one machine:

| patience | one site | three regions | needless takeovers in the six runs |
| --- | --- | --- | --- |
| self-tuned | 22, 14, 18 | 46, 57, 48 | 0 |
| 10 ms | 12, 60, 13 | 39, 33, 32 | 2 |
| 25 ms | 27, 29, 28 | 48, 48, 49 | 0 |

**The 20% is still missed against a fixed 10 ms,** by 38% on one site and 45% across regions at the median. That value changed leader for
nothing twice in 84 s, and one of those runs had a p99 of 295 ms for 82. Against 25 ms, which did not, the self-tuned core is level or
ahead. Across regions the floor of 3/4 of a round trip decides. Half a round trip might meet the 20%. It was not tried, since
quiet-night.yaml allows no change of leader. By the [earlier count](0015-fixed-timeouts.md) of an idle machine's pauses, 23 ms already means a
needless takeover in every 25 to 70 minutes. **Ten quiet minutes were not run.**

**peak.yaml does not always keep its leader.** Three runs of 32 s had no change, one, and three, the last while the host took an eighth of
the processors. The logs were not kept, so the cause is not known. On that full machine the heir's patience stands at its bound of 50 ms, which
is what keeps storm.yaml's gap near 75. The run with one change had a p99 of 172 ms, and the one with none 213.

## The client

A client leaves a dead core in about 30 ms, before the heir leads, so it is no part of the gap. But in the first seconds of a run the
dead leader's clients waited 200 to 300 ms, and the others 115. Their patience was three times the 85th percentile of all pings,
and pings are sent in bursts when answers are late. In the model, after two busy moments, the longest wait was 201 to 318 ms. The median of all pings
gave 195 to 202, and the median of routine pings 123 to 131 (28e722c), with one window fewer.
In the lab, at the night rate, the longest wait through an early pause fell from 236, 262 and 305 ms to 196, 156 and 132; those runs were not in turn.
