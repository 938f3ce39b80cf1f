# Draining the backlog after a commit gap

**The problem.** After a takeover the whole backlog is committed at once, and [gossip takes 150 ms](1050-a-trace-by-stage.md) over it where it usually takes 25.
**Nothing here was kept:** no change moved the main number by more than 1 ms.

## The least that the lines allow

A sender whose uplink is a share ρ full needs ρG for the backlog of a gap G, and is level again after ρG/(1-ρ). Hops overlap, so the fullest uplink on the path sets the pace,
and a reader waits for the worst of its four lanes. In storm.yaml a lane is 82 Mbit/s.

| sender | lanes | ρ | for a gap of 125 ms | level again after |
| --- | --- | --- | --- | --- |
| A relay, if all fed alike | 4.4 | 0.36 | 45 ms | 70 ms |
| A core with its share, and 6 lanes' worth of agreement | 8 | 0.57 | 72 | 170 |
| The busiest relays | 8 to 11 | 0.66 to 0.90 | 82 to 113 | 240 to 1,150 |

With the usual 19 ms, even trees would deliver the end of that backlog 64 ms after its commit. In four simulated gaps the median receiver got it after 83 to 104 ms, and the last after 133 to 190.
Followed hop by hop, nearly all of that lay in the uplinks of cores and of the few busiest relays. Pulls and moves add to just those: a core went from 10 lanes to 17.
"An earlier block" is the same wait, seen from a quicker lane.

## What was tried

All in the simulator, with means over seeds. *After a fault* is the p99 from commit to delivery in the worst second.

| storms of 24 s, gaps of 80 ms | seeds | p99, and without | after a fault, and without |
| --- | --- | --- | --- |
| Cores take two thirds of their share | 8 | 105, 111 | 95, 98 |
| That, and a limit of 1.5 shares for 2.25 | 8 | 107, 111 | 107, 98 |
| No pull is served with a backlog over 10 ms | 16 | 100, 107 | 83, 91 |
| The same at one piece for each child, which also suits thin lines | 16 | 102, 107 | 86, 91 |
| Pulls wait longer once the other lanes meet 5 ms of queue, for 20 | 16 | 103, 107 | 94, 91 |
| A child moves for a saving of 5 ms, for 20 | 16 | 98, 107 | 80, 91 |

With gaps of 120 ms and four seeds, these did no better than 143: stiffer prices (156), no charge outside the home lane (149), cores that feed more (149, 154), smaller parts (154), and rounds half as long (147).
The last two do cut the p50 from 54 to 48.

Two of the best then ran on the whole storm.yaml, with 12 new seeds:

| | p99 | after a fault | switches a node and minute |
| --- | --- | --- | --- |
| As it is | 92.2 | 94 | 1.67 |
| No pull past one piece for each child | 92.1 | 90 | 1.59 |
| Moves for 5 ms | 91.3 | 80 | 1.79 |
| Both | 91.3 | 78 | 1.84 |

**The wrong guess** was that a short storm stands for the long one. Two gaps of 80 ms and their drains touch under 1% of 60 s, so where processors are ample the p99 is that of the calm seconds.
On one machine it is not, and the likely cause is that the processors are the fullest resource: at 80% busy they need four times the gap to get level.

The smaller margin may be worth having for `fault_p99_ms`. It was not run on the wide draws or on herd.yaml, where more moves could do harm.
