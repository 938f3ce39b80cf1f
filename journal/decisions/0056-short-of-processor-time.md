# When the receivers are short of processor time

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** On one machine, peak.yaml collapsed for good in five of eight runs in which the host took four or five
of its 32 threads for a while. The shortage ended, and the fleet stayed seconds behind.

The simulator could not show it, so it was given shared processors (`--processors`), with costs from a profile: 70 µs for a
message, 100 µs for a block, and 3.4 µs for each KiB. The case is peak.yaml on 20 processors, 80% busy, with 56,000 commands
a second for 4 s. That is 12% too much, and should cost half a second. It cost 5 s, and the fleet never gained again.

## What fed it

Counted in the worst second, for 100 receivers that take 25,000 blocks.

| waste | count | change |
| --- | --- | --- |
| Each of 12 or more neighbors advertised each block of a late lane | 66,000 statuses | The longer the trouble lasts, the rarer they are, down to one in P/32 or P/16 |
| Blocks were pulled while the pushed copy waited in the node's own queue | 5,600 duplicates | If all pushers' blocks queue, the fault is the node's own. It waits longer, and leaves that part out of the transit that it reports |
| Cores timed their lines against busy receivers, and believed in 14 to 22 MB/s of 250 | | What has been acknowledged is proof of the line. No report of a slow block counts as no queue, where it had counted as a long one |
| Nodes rejoined the live stream two thirds of a span behind, and fell out again | | They rejoin at one third |
| One request for each block of history | 20,000 | [Runs](0055-catch-up.md#runs) |

No one of these was enough. With all, the case is back to normal about 10 s after the surge. In
`TestAShortageOfProcessorTimeEndsWithItsCause`, the median of the run is about 17 ms, against 2,456 at 219af10.

On a real machine, with the old and new code in turn and three other threads busy, storm.yaml had a p99 of 6,357, 242 and 123
at 219af10, and of 733, 121 and 127 at 94432f9. The host took most in the first pair.

## What failed

These were tried in scratch builds only.

- **Never dropping a push to a child that reports no queue.** Duplicates rose from 1.015 copies to 1.04 and 1.11.
- **Waiting by the pusher's whole transit,** whoever's queue it is. It helped here, and took herd's worst wait from 867 ms to 1,537.
- **Waiting longer for each duplicate taken in.** It halved the late pairs here, and took herd's worst wait from 1,084 ms to 1,621.
  What stayed is narrower: a node that is its own bottleneck is more patient with its pulls and hedges too.
- **The node's oversleep as the sign of shortage.** It stays under 2 ms, because a node with a backlog is always awake.
- **A wrong suspect.** After these changes herd's worst wait reached 2,049 ms in one seed, and removing either new rule hardly
  helped. A node had asked its congested pusher for 14 blocks, and kept waiting because some came. Now a neighbor's last
  transit counts against it, and six seeds stay under 1,100.

**The limit.** The fleet still falls further behind than the shortage explains, about 3 s here, so the promise is broken while
it lasts. Trees dissolve once nodes are 1.6 s late. Holding them would need pushes from the cores' logs.

## On real machines

Profiles of overloaded machines ([78](../measurements/0078-many-machines.md)) showed two costs that the simulator does not charge for.

- **Planning a window** took a fifth of a lagging receiver's time, against 1.7% when level, since every neighbor was judged anew
  for every gap. It now takes 8%.
- **A node's room for blocks followed the stream's rate over 8 s,** and it leaves its pushers when two thirds of that room behind.
  So after a cold start two thirds of the fleet went over to pulls at a lag of 0.6 s, and stayed there for 15 to 30 s. The room now
  follows a sudden load at once (080ec71).

With 228 receivers on 24 machines, just over what they carry, the p99 was endless in both runs at ceb12b9, and 4,850 and 3,621 ms
after both changes. Touching the receivers' memory beforehand gained nothing.

A node also waits for its pushers by its own queue now, and they keep up to 0.7 s of a lane on its way to it. The simulated
shortage of 3 s still costs 2.7 to 3.3 s with 10 processors, and 2.0 to 2.2 with 11, where it cost 2.0 to 2.7. **That miss stands.**
