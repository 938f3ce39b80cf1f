# Repair without advertising every block

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** With 1,000 processes on one machine, a node has time for a few dozen messages a second besides its
blocks. Advertising each block to 20 neighbors would be 1,000. Yet a silent death should cost tens of milliseconds.

**The design.** Lanes give the news for free: a later block in another lane shows that one is missing. The node then
probes that lane's pusher, and the answer says what to do.

| the pusher | the node |
| --- | --- |
| has the block, and did not push it | pulls at once |
| lacks it too | waits, because the fault is upstream and is being repaired there |
| is silent, while others answer | asks near neighbors to advertise that lane, pulls, and soon moves |
| is silent, like everybody | stays, as the fault is its own |

So only a dead relay's own children move. Each route carries its path, which keeps them from picking a descendant.

In the simulator, storm's worst second has a p99 of about 100 ms from commit to delivery, with 62 messages a node and
second. Fleet-night has 16. The first version had 112 and 36, and saturated the lab's machine.

**Probing when all lanes stop** (26461e5) came later. Before, only heartbeats showed that, and with six receivers a
paused core cost its children up to 300 ms in the simulator. Now they move while agreement finds its next leader, and the
same runs show 1 ms.

## What the random scenarios found

| finding | change |
| --- | --- |
| A node with a clogged uplink shunned all its healthy neighbors | Only a neighbor that has echoed a later status can be blamed |
| Forced pushes clogged a slow line long after they were lifted | The machine bounds all bytes in flight by what was lately acknowledged |
| Pulls and denials chased each other, 150,000 in a second | A pause after a denial |
| A neighbor that claimed future blocks made real ones look overdue | Its word is good for two rounds of lanes. Beyond that, the block is pulled and checked |
| After probing all its neighbors, a node was last in turn at each, and heard nothing for 3 s | Turns for heartbeats ignore other statuses |
| In a quiet stream, nobody pushed the blocks between two pushers | The handover block follows from the stream's rate |

At 2d8ce28, seeds 1 to 1,000 passed, and ten of the next 4,000 had a block 2 to 7 s late. Printing the late node's state
every 300 ms explained nearly all of them:

| finding | change |
| --- | --- |
| Two deaf neighbors pulled history and never acknowledged it. That filled a core's window, and it pushed to nobody for 5 s | What a stuck neighbor owes does not count, and it is sent no more |
| The first form of that let a weak node under `all_eager` pile up 20 MB | Stuck means overdue by the time that the line needs for everything |
| A miser was never blamed, because any status after the pull counted as the probe | One probe for each late pull |
| A neighbor that had been cut off was asked again and again, as the nearest holder | One that has said nothing since is not asked. The last to fail costs more |
| A weak neighbor's copy kept a laggard from asking the core | Only strong holders count |
| A boaster's false heads reset the wait for a real block | Blocks that a core has told of stay wanted |
| A laggard stood still for 4 s after random tuning had ended | A pause that a policy asks for is bounded, as it outlasts the setting |

Each change moved other seeds, so a count says more than any one seed. [Performance](../../docs/performance.md) has it. The ones
that are left mostly have links of 200 ms together with bad neighbors, or blocks of 1 MiB on a 10 Mbit/s uplink.

## Scattered laggards

Thirty of 300 receivers that restarted at peak never caught up. They were not neighbors, so each read from the cores.
Now any node with several laggards for neighbors introduces them (a5a768f), and the same run takes 4.1 s.
