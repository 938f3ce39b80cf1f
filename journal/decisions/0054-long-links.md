# Keeping a crowd off the long links

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** On [many machines](../measurements/0078-many-machines.md), 993 receivers at peak fell behind for good, and the stream crossed
between regions 22 times where a link has room for four copies besides agreement. The simulator had said that 2,500 were
fine. It had only been asked about a fleet that was already running well, and nobody had read its count of copies
across.

Figures are simulated, one run each, with `--noise 1ms --stay-dead` and fleet-storm's links. The trace was given the fullest
link and the number of far pushers, and a scratch build counted every pull and switch by its reason.

## What crossed, at 219af10

| when | what | why |
| --- | --- | --- |
| 993 receivers start | 593 of 3,972 lanes had a far pusher. The links were full for the first 4 s of load | A new node has met only far nodes, so they pass for near |
| A subtree is late | 600 blocks a second, to check a far neighbor's claim of a newer head | Every node does so by itself |
| 300 receivers are paused for 5 s | 7,000 pulls a second, with a link full throughout | A block that no *neighbor* has yet counts as one that the region lacks |

All three have one shape: a rule that is cheap for one node, and that every node follows at the same moment.

## Options

| option | verdict |
| --- | --- |
| Let laggards join a tree and backfill, as planned after the failed run | Not built. A node has room for 2.3 s of the peak, so live blocks would be dropped before they were read |
| Trees for the delayed stream, with flow control | Not built. A relay at 7 slots of 12 caps its whole cohort at 1.75 times the stream, and the swarm already gives more |
| Wait by depth in the tree | A region without cores has its root at an unknown depth. Telling it would change the wire format, and break an upgrade one node at a time |
| **Roots go at once, and the rest in turns** | Chosen (bbeda1d) |

A root is a node whose pusher is a core, or far. Everybody else in a crowd draws a turn from its name: one node in 1,024
has the first, and each later turn has four times as many. The first that helps ends the need, so the number that go far
does not grow with the region. A node that knows that its region is small has fewer turns. If the link itself is the
trouble, a far pull was expected to lose the race against the pushed copy, which doubled the node's pause; [it mostly wins](0057-jams.md). In a crowd, history never
comes from a far receiver.

| case | before | after |
| --- | --- | --- |
| fleet-storm, cut to 300 receivers and 16 s: copies across | 2.02 | 0.07 |
| All receivers paused for 5 s: copies across | 8.07, with late pairs (300) | 0.12 (200); 1.58 (993, back in 6.2 s) |
| Both western cores paused: p99 | 542 (450 receivers) | 269 (300) |
| lopsided.yaml with its link cut to 300 Mbit/s | p50 1,984, and it stayed so | p99 371 to 438 in six seeds |

## What went wrong on the way

- **The far pushers were not why the start was slow.** With 22 of them left, the first 3 s still had a median wait of 400 ms.
  The cause was [a wild first sample](0051-measuring-an-uplink.md#a-fleet-that-felt-weak).
- **Far pulls had hidden how the cores waste their lines.** Without them, scattered laggards stood still. See
  [handouts](0055-catch-up.md#one-copy-from-the-cores).
- **Five turns were too slow for twelve nodes.** With a miser at the root, blocks came after 2 s. Hence the count of known nodes.
- **That count is low in a new node,** and 120 lanes of 450 receivers went far again. A new node takes all five turns.
- **Nearness by the current round trip** made a region 30 ms away look near whenever downlinks were full. It goes by the least.
- **Six nodes among 210 never found each other,** and each took the whole stream over their link. Nearness is learned from
  near neighbors, and they had none. Now they try nodes that are as far from a third as they are. Far lanes fell from 28 to 8.
- **A 20 Mbit/s node became a remote region's only way in** when 40% of the fleet was paused, and 2 of 6 seeds had late pairs.
  A weak pusher now counts as none (d3744cb). Ten seeds held, the worst at 1,989 ms, which is no margin.
- **Far cores were always made to wait a turn,** also where there is no near one. Six receivers that returned to lopsided.yaml's
  remote region then took 18 s where they had taken 7, and broke the promise. The lab showed it in `catch_up_s`, which has
  no target there. They now take 9.
