# Catching up is a swarm

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** In `backlog.yaml` a region of 20 receivers misses 30 s of peak load, and must be back within 30 s.
So each needs over 82 MB/s, while all uplinks in the region together offer about 120 MB/s a node. With the first
design, which pulled a 21 MiB window roughly in order, the simulated region got 25 to 40 MB/s a node. That is less than
the stream, so it never caught up under load.

Up to the last section all figures are simulated, one run each. The short case is the same region cut off for 10 s.

## The design

What BitTorrent does for a file, a node does for a sliding window of up to 256 blocks:

- **Rarest first.** It asks for the blocks that the fewest nearby neighbors hold, in an order of its own. Only the
  first quarter of the window goes in order.
- **Ask late.** Each neighbor owes it just enough to keep the link busy, and all together about 4 MiB.
- **One fetcher for each block.** A block that no nearby receiver has is taken from a core by the laggard that
  rendezvous hashing names, strong uplinks first. The next in rank follows if the block is overdue.

Trees for the delayed stream would use the uplinks better still, but need routes from a root that moves with every
laggard. They were not built.

## Each bottleneck in turn

| step | the short case | what showed it |
| --- | --- | --- |
| The design above, with a 48 MiB window | 15.3 s | |
| Count only nearby holders; let a server go faster than its estimate until a queue shows | 10.9 s | Cores sent 75 of 250 MB/s, as one copy at a time measures the asker's downlink. Near the live stream, far neighbors held every block, so nobody took a turn and all asked the cores |
| Do not time the uplink while serving laggards | 9.2 s | A core's estimate fell to 5 MB/s, because its askers' downlinks were full |
| More weight on rarity, and a wider margin for a queue | 8.5 s | A sweep of each ratio. Most others changed nothing beyond the noise |
| A node that pushes nothing serves almost unpaced | 7.5 s | With 16 ms of scheduling noise, nodes sent exactly their estimates, a third of their lines |
| Measure each neighbor's pace, and ask twice for a block that holds up a full window | 6.6 s | With 100 laggards, a few stood still for seconds and fell out of the others' reach. They had asked a 50 Mbit/s neighbor for 25 blocks, because it claimed 4 GB/s |
| Weak uplinks serve at half their pace | 6.1 s | The next stragglers were all weak nodes, whose own requests waited behind what they served |
| Take the machine's noise out of that pace, and add it to the waits | 6.0 s | With 16 ms of noise on every message the region had stopped gaining. It now takes 16 s, and 8.4 s with 8 ms |

With 60 laggards the short case took 7.9 s, before the last step. The price of the last three is that more crosses
regions: 1.1 to 1.3 copies of the stream over the whole run, against 0.3 to 0.4.

A lone reader is another case. It asked one core for so little at a time that the core never saw a queue, and never
raised its pace: `BenchmarkHistory` read 90 MB/s. With a longer pipeline to cores it read 310 (82c248f).

**A wrong guess:** that on a noisy machine the pipelines were too short. Lengthening them by the measured noise made
the short case slower: 13.6 s against 10.9 s with 8 ms of noise.

**A limit.** Catching up takes twice the processor time of keeping up, or more. A fleet that fell behind because its
machine is out of processor time recovers only once the load falls.

## In the lab

One run of `backlog.yaml` at 699759e, on a quiet 32-core machine: every promise held, catch-up took 21.8 s, with 1.010
copies and at most 137 MiB. The simulator said 16.9 s. The p99 from submit to delivery was 393 ms and missed its 250.
The cause was not established. The simulator shows waits of up to 600 ms while the returned receivers, which all rejoin
within a second, form their trees. In the lab the slowest node, which the result suggests was one of the region's
cores, was also still 400,000 commands behind 43 s after the return.

Two earlier runs, on a machine that other work had saturated, fell behind and broke the 2 s promise.

## One copy from the cores

Once laggards [stopped pulling from afar](0054-long-links.md), 33 of 110 receivers that had been paused for 4 s fell further behind,
at a fifth of the stream's rate. Their two cores sent 137 MB/s of history, of which 8 were new to the region. Each next in rank asks
when a block is overdue, and in a slow swarm every block is. So the slower it went, the more copies were fetched.

Askers see only their own neighbors, but a core sees them all. Simulated catch-up of that case, in three seeds:

| design | seconds |
| --- | --- |
| Ranks alone | 7.1, and twice never under load |
| A busy core refuses a block that it has just handed to another laggard | 3.1, 3.5, 5.1 |
| **Near cores also tell each other** (0a289f3) | 3.6, 3.9, 4.2; with 99 of 331, 6.2, where the row above hardly gained |

Refusing repeats even when the core is idle was slower: 21 to 27 s against 17 to 20 for a region that had missed 24 s.

## Runs

In fleet-night.yaml the 80 dead return at the end, and one core took 1,095 pulls in a second, against a target of 200. Each
asked for a block or two, and every laggard asked all seven cores.

| simulated, 27 laggards and two cores | most pulls at a node | catch-up, s |
| --- | --- | --- |
| One block at a time | 2,366 | 2.1 |
| Runs of 1 MiB | 1,086 | 2.0 |
| Runs of 2 MiB, and 250 ms of pause after a refusal | 199 | 3.2 |

That pause made a catch-up at peak a fifth slower, so it follows the stream's rate: a laggard only has to gain on the
stream. Far cores are left alone while a near one has the block. The lab then counted 116.

**A wrong guess:** backlog.yaml went from 17.5 s to over 22, and runs were blamed. Their length made no difference. A laggard that
sees no live core lets its estimate of the stream's rate fade, and so behaved as at night, with a third of its room.

## What is still too slow

This is as at af746e3. [Jams](0057-jams.md) goes on from here.

Both cases are lopsided.yaml, simulated, with a whole region that has no core returning at once. The promise allows about
15 and 10 s.

| case | 219af10 | now | what limits it |
| --- | --- | --- | --- |
| The 6 receivers 220 ms away, after 18 s | never under load | 17.6, 17.9 s | Half have 20 Mbit/s, and three copies fill the link. Waiting a round trip and a half for each rank did not help |
| The 60 receivers 90 ms away, after 10 s | 27.8 s, and never | 12.1, 19.5 s | Their uplinks together carry 3.3 copies of the stream, and a swarm uses about half |

Eight scattered receivers that return to storm.yaml after 15 s take 13.5 to 19.5 s of an allowed 27. At 219af10 they took 9.4,
with 1.25 copies of the stream across regions, where it is now 0.07 at most.

On real machines, receivers that returned after the load had stopped read their 1.4 GB at only 38 MB/s: a stream at rest
looked like no hurry at all. A large backlog now counts as hurry too, and the simulated case went from 37 s to 15.
