# Judging many draws

**The problem.** A count of late draws did not say which were of ordinary fleets, which never recovered, or what to mend.

**Ordinary fleets are filtered from the wide draws,** and not drawn by rules of their own. So they have the same shapes, and a seed replays with `--wide`.
Of 300 seeds from 200001, 300001 and 400001, 62, 71 and 68 are ordinary. Picking takes about 2 ms a seed, and a run over a second.

**A draw stays late** if, run on under its last load and lasting faults, it does not begin 4 s on time within 30 s. Judging by its own last second was the other way, but a
fault may end only 4 s before that, and a draw that is late is stopped early. Running on after the load has ended says nothing, since any fleet catches up then.

At 798708d, 22 of the first 200 ordinary draws from 200001 are late, and 8 stay late.

**`--why` follows pieces, not gossip's state.** The experiment that it replaces read each lane's cursor from inside the machine. This notes when each piece arrives,
asks the machine's ordinary report for the parents, and so outlives changes to gossip. Ten times a second it blames a receiver's new lag on the first hop whose parent had the missing piece
in time, and on the longest queue there. Lag that is made up fades from all hops alike. It sees a queue only at those moments, so a window that keeps a full line's queue short reads as an idle hop.

| cause, in 100 wide draws from 200001 | old blocks | real blocks |
| --- | --- | --- |
| A link between regions | 8 | 10 |
| An uplink with too many children | 9 | 6 |
| A burst on an uplink | 1 | 4 |
| Others | 5 | 2 |

## Speed

The guess that the queue of events or the histograms were the cost was wrong. At 993 receivers, 75% of the time is in the gossip machines, 8% in collecting garbage,
and 2% in the queue. In small draws the collector takes 20%.

| 30 draws, one run each on a busy machine, all with the same results | CPU seconds | memory for two at once |
| --- | --- | --- |
| As it was | 52 | 129 MiB |
| **Collecting an eighth as often** | 41 | 478 MiB |
| That, built with a profile | 42 | 486 MiB |

More must come from gossip itself: its cache's map takes 11% of a draw, the candidates for a parent 7%, and the median of an uplink's samples 5%.
