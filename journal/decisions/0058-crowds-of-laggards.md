# Many laggards, and laggards far away

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** On [231 machines](../measurements/0078-many-machines.md#the-third-attempt-was-worse) some tens of receivers in each region never
caught up, and nobody knew why. And of 2,000 `Ordeal` seeds, 31 had a late block at 3be9981, 17 of them only because a catch-up overran
its allowance.

All figures are simulated. A scratch build printed each node's intake by origin, window and open pulls every second. "Share" is the
geometric mean of the time taken over the time allowed. The variants without a commit were scratch builds.

## Far from the cores

The test set was the 41 seeds with the highest share, each run again under two other seeds (three in the first two rows).

| design | late runs | share | what showed it |
| --- | --- | --- | --- |
| 3be9981 | 31 of 123 | 0.70 | |
| Take turns with a fellow that is ahead, as with a core | 25 of 123 | 0.64 | 19 laggards got 30 MB/s each, while the one ahead sent each block four times |
| And cores withhold a block only from laggards at the same distance | 14 of 82 | 0.58 | What one core told another had no distance, so two regions at one place refused each other's blocks |
| And a window of 7/8 of the room, not half | 5 of 82 | 0.49 | Over 150 ms a block takes about 1 s from its first pull to the last laggard, and 48 MiB is 1.2 s of the stream |
| **And a receiver withholds too, and the whole front is hedged** (e9569d9) | 2 of 82 | 0.46 | |

Runs of one build differ by about 0.02 in share and by three late runs, so the last step is not proven.

No gain came from serving in the order of arrival (0.72), from starting a block's turns before it reaches the front, from asking an
idle core out of turn, or from a narrower idea of "near" for a node with a long line of its own.

## Laggards at many places

Ten groups of 20 among 993 receivers were paused for 4 to 22 s at peak, and all returned at once. **They never caught up under load**:
48 s later all 200 were still behind. That is the symptom from the real machines. Whether it was their cause is not known, since
that run could not be repeated.

Only the cores have history, and each region's can spare about five streams. "Oldest block first" should have let the hindmost sweep
up the others. But a full queue refused the hindmost like anybody else. And where it did work, a few stragglers took the cores while a
group of 38, who needed one copy between them, stood still.

A smaller case has 600 receivers, of which 175 are behind at seven places. Share in each seed; above 1 is late:

| design | share | |
| --- | --- | --- |
| a3931e1, with the smaller window of the next section | 1.85, 1.25, 1.14 | |
| An older block takes a newer one's place in a full queue | 1.37, 1.04, 1.18 | |
| And only one turn in 16 goes by arrival | 1.32, 0.85, 1.06 | The quickest for all together, but the foremost have the least allowance and wait the longest |
| The hindmost and the foremost take turns | 0.93, 0.74, 0.59, 0.76 | |
| **And a besieged core offers one copy of the live stream, not two** (1f33150) | 0.86, 0.69, 0.47, 0.66 | |

Sending the core's children away outright was about as quick, but could starve a small region with weak uplinks. The lower offer only
moves those that have a choice.

**The full-size case is still late.** At 1f33150 all 200 are back within 32 s, but the groups between the ends overrun their allowance and
are up to 7.2 s behind then. Late pairs fell from 147 million to 5 million. The cores' lines are full throughout, so the rest needs another
source of history. Two were thought through and not built:

- **A laggard stays on the live stream and spools it to disk.** It then needs only its backlog, so any rate converges. But receivers
  have no data folder, and 41 MB/s of writes for each would have to be sized for.
- **Each live receiver keeps an eighth of the last 10 s.** It helps only that far back, and not a region that was away as a whole.

Reading the new code also showed that one receiver could keep a core's queue full of its own requests. An honest laggard then got 3
to 380 blocks of 2,000, and 1 to 62 before this work. A neighbor with most of the requests now yields half of the turns, and the laggard
gets over 1,000 (300fd19). Several that act together still win.

## A wide window hurts near the end

The wider window made [the shortage of processor time](0056-short-of-processor-time.md) worse, since a second's worth of blocks came out of
order. The worst wait in seconds, as the geometric mean of 20 runs on 10 and 11 processors:

| window, with the cores near | worst wait |
| --- | --- |
| Half of the room (3be9981; six runs) | 2.8 |
| 7/8 | 2.9, and up to 4.3 |
| **A quarter of the backlog, from 1/4 to 7/8** | 2.2 to 2.3 |
| And leave the live stream at 1.1 s behind, not 1.6 | 1.7 |

**The best row was not taken.** It failed `TestANodeKeepsItsPushersThroughASuddenLoad`, which stands for a finding on real machines: a
fleet that goes over to pulls early stays there, because planning costs time that the simulator does not charge for. Leaving later
was worse here (3.3).
