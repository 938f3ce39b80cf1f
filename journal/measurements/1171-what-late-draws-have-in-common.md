# What late draws have in common

**The guess** was that most late draws are late after a load begins, behind a link between regions. It was wrong. All figures are simulated; [1170](1170-a-crowd-at-full-size.md) says where the switches are.

| of late draws | |
| --- | --- |
| Ordinary ones with commands of 1 MiB | 20 of 43 |
| Runs of 65 hard draws that are late as drawn; with ample processors | 67%; 30% |
| The same, with true uplinks, true limits for hosts, blocks sized for them at once, and control messages that cost no time | 33% |

So short hosts and large commands come first, and no one thing that a node could know would mend them. Of those oracles, true uplinks took 25% off the worst wait, the blocks 16%, free talk 15%, free Acks 11%, and the hosts' limits 2%, each give or take 7.
The rest are starts over links of 2 Mbit/s, which greetings fill; links of 500 ms; and uplinks that narrow twentyfold.

**`--seed` redraws the load too.** With large commands, another seed's arrivals may be more than `Feasible` would accept. To judge a change on one draw, vary only the network's and the nodes' choices. Draw 182 is then late in 30 runs of 70, and by `--seed` in 15.

## What gained

| change | gain by itself |
| --- | --- |
| Parts are sized by the uplink that the median piece leaves on, and not the median receiver's | Worst wait with large commands on short hosts, 22 and 25% in two trials |
| The stream's rate is at least 0.8 of its mean over a second | Draw 182, 12%. A start over 70 ms with CUBIC was late in 2 runs of 84, and is in none of 168 |
| A laggard leaves a parent that withholds without history's turn, keeps its place in a turn through useless moves, and has a shorter turn among few laggards | Two liars behind 200 ms: 8.6% of runs late, to 3.8% |
| Twice the credit over a link with over four strands | Chaos 771 catches up in 3.0 s, for 8.3 |

In the CUBIC case, 2 MB went into one connection at the start, and each piece told of the rate when it left: nearly none. The child seemed to race, and stayed for 4 s.

**On fresh seeds these gains do not show.** Of 500 ordinary draws 32 are late without zones, where 29 of the same were before this work, and 17 with zones. Of 500 wide ones with zones, 42 are.
The hard draws were picked for having been late, so any redrawing flatters a change on them. None was shown to be beyond every protocol.

## What did not

Each was within two standard errors, of 2 to 4 points: prices for a host's delay, a weak relay's subtree, or a piece's time on the line; limits by the host or by the largest command; fewer Acks, ticks or pulls; fewer dials abroad at a start;
lag by time and not by blocks; a floor for the window; a pace bounded by the pieces' age. Staying put during a burst lost 11% on draw 182.

Sizing blocks by the busiest relay that lags gained 11% on short hosts. It was left out: with it, a fleet on stalling hosts had a median of 123 ms for 70.

Switched off, none of these was missed by the hard draws: the calm after vain moves, the penalty for a link's queue, the jam, the haste of a pressed lane, the longer wait after unanswered requests.
They stay, since a regression shows means, and each was made for a rare case that I did not run.

## Not in: NAT, and a greedy neighbor

With 90% of 1,000 receivers behind NAT, a node knew three relays, and its dials hung on addresses that nobody can reach. If contacts say who has ever taken a call, 3 runs of 14 are late, and the copies across regions fall from 71 to 17.
A neighbor with 200 subscriptions leaves a laggard a tenth of a node's history. With one turn for all of them, and no more under way than the uplink carries in two round trips, it leaves over a sixth.

The patch is in "Keep the trial on NAT and on a greedy neighbor". With it, the test of a slow receiver fails: one on a short host uses just under 90% of it. That is not traced.
It also drew a run in which a relay on a line of 90% of the stream kept its children, and held them up for 4.5 s. So a relay now also sheds them once each of its lanes has lost 500 ms on the last hop.
