# What a full line carries

**The problem.** With lines 95% full, none of the sweep's nine points recovered, and at 85% a recovery took two to four times the least time. All figures here are simulated.

I printed, each second, what the receivers' lines carried, in parts of the stream. A line that is 95% full carries 1.053 streams, so 5.3% is all there is for a backlog.

| while a fleet at 95% is behind | before | after |
| --- | --- | --- |
| Fillers | 1 to 3% | 0 to 0.3% |
| Copies, from moves and pulls | 0.5 to 2.6% | 0.1 to 1.3% |
| Acks, credits and statuses | 0.2% | 0.2% |

**So control messages were never the cost, and fillers were.** A train goes every 2 s while an uplink seems full, and every half second after a surprise. One that meets a neighbor's full downlink
reads low, which is a surprise, and makes the uplink seem full. The median estimate stayed at 0.45 of the truth. Being late caused trains, and trains kept the fleet late.

The yardstick had a fault too. Bytes that were booked on a narrowed line kept the narrow rate after it had widened, so a shortage that explains 0.9 s left 1.6. The sweep's lines now widen on time.
The table has one seed of that shortage, in seconds. So at 85% the yardstick explains half of the gain. All later figures have the new one on both sides.

| 85%; 95% | the former lines | lines that widen on time |
| --- | --- | --- |
| The former gossip | 16.9; never | 10.9; never |
| With the changes below | 12.4; 60 | 9.8; 33 |

## What each change gains

Each seed ran twice, with a random half of the switches and with the other half, as in [1070](../decisions/1070-a-ledger-for-the-uplink.md). A figure is the change in the time to recover.
Its standard error is 2 to 3 points at 70 and 85%, and 6 to 8 at 95%. The switches are in the commit "Keep the switches that were tried on full lines".

| kept | at 70 and 85% | at 95% | also |
| --- | --- | --- | --- |
| No fillers for a neighbor that is catching up | −40% | −40% | |
| Nor for one that lags by 100 ms, which became half of the slack | +2% | −21% | |
| A node sheds all children only below 90% of the stream's pace | −7% | −8% | |
| An answer may wait behind the queue that all other parents meet | −5% | −11% | In one trace, 78 of 120 lanes had left a live parent within half a second |
| A lane that lags waits as much longer to pull | −4% | −33% | Measured with the latest piece's lag, which cost stalling hosts 10%. The standing lag costs them nothing |
| A child's window goes to its hindmost lane | −2% | +10% | The worst wait with large commands, −7% |
| On a busy host, any queue that all parents meet is the node's own | | −2% | Short processors, −9% |

| lost | why |
| --- | --- |
| That last rule for any late node, as [1061](../decisions/1061-what-goes-first-on-a-full-line.md) tried | −34% at 95%, but +11 to +16% on the p99 of orphans and crowds on hosts that stall. A stall passes for a full line, and the lane keeps a bad parent |
| The same after a second of lateness | −9%, within the noise, twice |
| Taking a neighbor's queue off a train's time | +37%, and +39% for the herd. An estimate that is too high does more harm than one too low |
| Going back to the former capacity once a narrowed line carries more | +6% |
| Forgiving the debt that a lane ran up on its own full line; a lower pace that counts as repaying | Nothing |
| No moves for price during a large command | +7% on its worst wait: those moves help |
| A price for the time that a parent needs to pass on a large command | −6% on that wait, and 31 of 199 seeds late for 40. It was not tried on other draws, so it is not in |

## What is left

At 95% a recovery takes 1.2 to 2.7 times the least time. Of the sweep's 54 points one does not end within three times that, where the least is 103 s.
The lines are then 99% busy, and moves still spend up to a fifth of what is spare. The slowest receiver sets the time.

In brownout.yaml the lines carry 2 streams, and receivers take 1.8 to 1.9 after the first three seconds. But the slowest begins 7 s behind, where 5.1 would do, since lanes drift apart during the shortage.
Prices by a lane's measured pace, and no moves while it gains, changed nothing.

**Wrong guess.** A core whose laggards do not gain lowers its limit, from 16 lanes to 6, although their own lines are at fault. Sparing it that gained nothing.

I also switched off fifteen older rules at random, in 250 pairs of runs. Only one effect was clear: without the share that falls slowly, the herd's movers rise by 69%.
The errors of 8 to 25 points were too wide to show that any other rule is useless, so none went. `overdueLinks`, `gainsFreely` and a train's last Ack but one are the first to try again.
