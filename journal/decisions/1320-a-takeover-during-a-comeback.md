# A takeover during a comeback

**The problem.** Since [cores that return slow down](1140-lines-that-overflow.md), a leader that failed soon after was replaced in 0.9 to 1.4 s, where it had been 0.2 to 0.4.
The simulator shows it with `Thin.LeaderLostAfter`. A trace of the complaints gave three causes, of which only the first had been guessed.

Longest commit gaps in ms, over 12 seeds, with the leader lost 2 s after the return:

| each on top of the last | four cores and three | three regions |
| --- | --- | --- |
| Before | 424 to 615 | 200 to 211 |
| A complaint from next to the leader needs no time to last; a cursor leaves a parent that the next one has given up too | 128 to 278 | 56 to 84 |
| The heir's patience allows for one spared status, and not three | 121 to 238 | the same |

By itself, leaving a dead parent took the worst of 8 seeds on lossy links from 1,621 to 708. No test holds that rule: the one written for it passed without it too.
Real cores paused for 342, 321 and 371 ms, and the old code in one run between those for 870.

**Trusting the heir's complaint, wherever the heir is, lost:** 30 needless takeovers in 60 returns over short queues, against 4 for both the old rule and the new.

## A core that caught up fell behind again

One test of thin links then failed on its seed. A core pulls at once what was made while it was late, but knew such batches by when it heard of them. Spared statuses bring that news up to 100 ms later,
so it waited for a push that never came. It now allows for them.

## Short queues

Seeds 101 to 140, as seeds that fail; takeovers; the longest gap in ms. *After* includes [the next entry's](1321-after-a-takeover.md) changes, which were not run apart here.

| | before | after |
| --- | --- | --- |
| 15 ms, the east returns | 6; 1; 863 | 2; 3; 1,815 |
| 15 ms, the west | 7; 0; 284 | 0; 0; 89 |
| 8 ms, the east | 17; 15; 1,516 | 8; 8; 2,248 |

Pauses are rarer, and the worst is longer. Its cause was not traced (seed 118). The test's own 40 seeds pass at 15 ms, so its expected failure is now at 8.

## Thin links

Nothing was built. A link of s streams carries one for the region's receivers and one with which the cores keep pace, so an absence of T takes T/(s - 2) to make up.
In cores-return.yaml s is 70/32.8, and 3 s take 22 s before any header or status. Overheads of 7% leave nothing. That limit is this design's: if the two shared a copy, T/(s - 1) would do.
