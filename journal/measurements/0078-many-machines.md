# Up to 1,000 processes on real machines

**The problem.** fleet-storm.yaml moves 41 GB/s, so it needs many machines, and a failure of theirs must be told apart
from one of the product. The runs used shared AMD EPYC virtual machines with a tunnelled network, and the lab's shaping.
Each row is one run, with 8% of the receivers killed. Waits are from submit to delivery, in ms. A *scale* multiplies the
rate and every cap. "Across" is `cross_region_copies`. No run lost, reordered or repeated a command.

## The first attempt collapsed

Nearly all these machines had 8 cores. The drain was cut to between 10 and 40 s.

| receivers (each machine) | changes | commit | p50, p99, max | copies | across | promises |
| --- | --- | --- | --- | --- | --- | --- |
| 99 (11) | 15 + 30 s | a60afbd | 96, 324, 575 | 1.003 | 1.5 | held |
| 204 (17) | 15 + 30 s | a60afbd | 114, 1,802, 2,768 | 1.005 | 6.0 | held |
| 300 (14) | | 56e3630 | 2,261, 33,292, endless | 1.079 | 21.9 | **third broken** |
| 300 (14) | | 0655166 | 127, 2,310, 4,801 | 1.037 | 16.6 | **third broken** |
| 300 (14) | load ramps up from the night rate | cfb56fb | 233, 5,046, 37,539 | 1.054 | 13.8 | **third broken** |
| 300 (14) | scale 0.5 | cfb56fb | 113, 257, 844 | 1.001 | 3.4 | held |
| 993 (83) | fleet-night.yaml instead | a60afbd | 102, 162, 355 | 1.002 | 13.0 | held |
| 993 (47) | scale 0.15 | cfb56fb | endless | 0.995 | 43.6 | **third broken** |
| 993 (10) | none | dd44bda | 51,380, endless | 1.060 | 21.8 | **third broken** |
| 993 (10) | no caps between regions | dd44bda | 23,200, endless | 0.993 | 20.2 | **third broken** |

The stream crossed between regions more often the larger the fleet was. Once a link was full, the far cores fell behind,
and their receivers pulled across it, which kept it full. And a fleet that was behind as a whole did not catch up. The
guess that the machines explained everything was wrong, since the fleet also failed at a scale of 0.15.

The gossip was changed for it ([long links](../decisions/0054-long-links.md), [processor time](../decisions/0056-short-of-processor-time.md)), and so was
[the lab](../decisions/0079-one-link-on-many-machines.md). The later runs also had fewer receivers on a machine, so they do not show how
much each of the three gave.

## What a machine carries

Paced TCP streams ran between all machines of one size, with no Tidewater. Rates are sent and taken in at once, in MB/s.

| cores (machines) | median wait under 4 ms up to | most sent |
| --- | --- | --- |
| 2 (2) | 100 | 260 |
| 4 (7) | 200 on all, 300 on six | 330 to 630 |
| 8 (2) | 400 | 430 to 500 |

So the network does not grow with the cores, and ten receivers on 8 cores, at 410 MB/s, had been at its limit before any
repair. Machines of 4 cores carry more for each core. The full size would need about 250 of them, and 187 could be had.

## The second attempt

Each core had a machine of 4 cores, shared with clients. "Streams" is the receivers on a machine times the scale, at
41 MB/s each. "Overdue" is the worst machine's `overdue_ms`. Clocks
were known to within 3.4 ms. Copies were 1.000 to 1.005, across 0.1 to 0.9, and the longest commit gap 95 to 122 ms.

| receivers | scale | machines | streams | overdue | commit | p50, p99, max | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 993 | 0.25 | 72 | 3.8 | 0.3 | 5c5f527 | 126, 276, 750 | held |
| 720 | 1 | 187 | 4.0 | 3.5 | af746e3 | 81, 175, 620 | held |
| 993 | 0.75 | 187 | 4.1 | 1.9 | af746e3 | 87, 191, 461 | held |
| 993 | 0.75 | 187 | 4.1 | 3.2 | af746e3 | 87, 180, 629 | held |
| 300 | 1 | 72 | 4.6 | 1.0 | 5c5f527 | 73, 130, 350 | no late pair; see below |
| 300 | 1 | 72 | 4.6 | 3.3 | 15750c7 | 75, 155, 1,039 | held |
| **993** | **1** | 187 | 5.5 | 13 | af746e3 | 97, 623, 10,046 | **third broken** |
| **993** | **1** | 187 | 5.5 | 12 | af746e3 | 97, 602, 8,617 | **third broken** |
| **993** | **1** | 187 | 5.5 | 16 | af746e3 | 99, 905, 4,397 | **third broken** |
| **993** | **1** | 187 | 5.5 | 17 | af746e3 | 107, 1,163, 13,185 | **third broken** |
| 993 | 0.6 | 111 | 5.7 | 15 | af746e3 | 94, 377, 4,113 | **third broken** |
| 600 | 1 | 111 | 5.8 | 22 | af746e3 | 86, 399, 7,228 | **third broken** |
| 600 | 1 | 111 | 5.8 | 7.6 | af746e3 | 82, 226, 774 | held |
| 993 | 0.4 | 72 | 6.1 | 3.7 | 15750c7 | 110, 254, 842 | held |
| 450 | 1 | 72 | 6.9 | 7.9 | 5c5f527 | 85, 256, 1,393 | held |

The first run with 300 had its drain cut to 30 s, in which 17 of the 24 returning receivers did not reach the end. They
fetched at only the stream's own rate. af746e3 took their catch-up from about 40 s to about 20.

**The full-size target is missed**, by 3 to 9 million late pairs of over 2 billion. The collapse is gone: less than one copy
crosses between regions to receivers, and the median wait is about 100 ms. What remains is local. The late receivers sit
together on a few machines, mostly other ones in each run, whose kernels count thousands of packets out of order. A machine
that reaches its network's limit loses packets, its receivers lose their pushers, and they stay seconds behind while they pull.

Every run that broke the promise had a machine 12 ms or more overdue, and none that kept it had one above 8. No run below
five streams a machine had a late pair. That points at a bottleneck which the scenario does not have, but does not prove that the
full size would pass without it. It also shows a weakness: receivers that share a nearly full line recover slowly.

The first guess was that two slow machines were to blame, since they held the late receivers in the runs on 111. They
were left out of the runs on 187, and others took their place.

## What an overloaded machine does

Each machine's processor time, traffic and TCP state were then sampled every second, at ceb12b9, on machines of 4 cores.

| receivers (each machine) | p50, p99, max | median machine busy | promises |
| --- | --- | --- | --- |
| 126 (7) | 80, 391, 1,726 | about 60% | held |
| 162 (9) | 97, 782, 1,895 | about 70% | held |
| 288 (12) | 15,794, endless | about 87% | **third broken** |
| 504 (7) | 132, 1,573, 40,111 | about 65% | **third broken** |

**The guess that the network had a limit of its own was wrong.** The limit is the processor, which the tunnel and the
receivers share about evenly. Machines of 8 cores carried no more, since their tunnel has one thread. A full machine mostly
queues: round trips go from under 20 ms to between 60 and 280. Packets are lost on the way into it, but few timeouts follow,
and copies stay under 1.02. No socket option looked worth trying. Two things tipped a machine over: its host took 25 to 38%
of its time for some seconds, or the load began at peak.

The product made both worse, in three ways:

- **A receiver that was behind spent its time planning.** Choosing what to pull is 1.7% of a healthy receiver's processor
  time. On full machines it was 20%, and 44% at worst. The simulator charges nothing for it.
- **Pulling kept itself going.** Within 5 s of the start, most of the 504 receivers had left their pushers, and their machines
  were 84% busy instead of 65%. That lasted up to 30 s, and the late receivers were its stragglers.
- **A slow relay kept its children for too long.** With half of a machine's time taken away, its sending fell from 228 to
  36 MB/s only over 5 s, and the longest waits came in the first two.

These were changed in badecc4 and 080ec71. To compare, 228 receivers began at peak on 24 machines, which is at or just over
what those carry. Every run had late pairs. The last two rows ran for 15 s, and the others for 30.

| commit | p50, p99 of two runs | planning's share |
| --- | --- | --- |
| ceb12b9 | 4,915, endless; 4,588, endless | 16%, 21% |
| badecc4 | 3,441, endless; 2,048, 5,505 | 10%, 8% |
| cab1994, which has 080ec71 | 2,425, 4,850; 1,319, 3,621 | 8%, 8% |
| The same, touching 100 MiB of the arena beforehand (not committed) | 1,417, 6,095; 2,376, 5,341 | 8%, 9% |

The first write to a page costs 5 CPU-s/GB on these machines, so that looked like the reason why a start is hard. The last row
says that it is not the main one.

With 8 on each of 24 machines, ca5c7a1 met every target of fleet-storm.yaml (89, 244, 700), and ceb12b9 had 93, 295 and 715.

## The third attempt was worse

If the processor was the limit, more of it should do. So the full size ran on 231 machines: 8 cores for each core, and 6 for
every 4 or 5 receivers. The first run left the fleet only 3 s to join before the load began. The last is a control with the
older code on the same machines, and its drain was cut to 2 s. Order and durability held in all three.

| commit | p50, p99, max | late pairs | p99 in the first timed seconds | commit p99 | copies | across |
| --- | --- | --- | --- | --- | --- | --- |
| d0ddc4d | 522, 76,022, 119,767 | 14% | 82,000 to 83,000 | 541 | 1.026 | 21.8 |
| d0ddc4d | 1,524, 79,692, 113,414 | 28% | 85,000 to 87,000 | 8,290 | 1.030 | 16.6 |
| ceb12b9 | 229, endless | 12% | 38,000 to 44,000 | 179 | 1.033 | 3.9 |

**The target is missed by far more than on 187 machines, and the newer code is the worse of the two.** It had been the better
on 24 machines, so that comparison did not predict the full size.

- **The machines were only half busy, but their network was tighter.** The tunnel's one thread was 59% busy for 320 MB/s in
  and out together, where on 31 and 79 machines it had been 55% for about 465. It was 68 to 82% on the cores' machines.
  Between 18 and 26 machines lost a tenth or more of their time to the host. So what a machine carries must be measured in a
  cluster of the full size. The lab adds to this: each machine asks the 75 or so others of its region ten times a second.
- **Every run went wrong in its first seconds**, with 20,000 to 46,000 pulls a second in each region. Most of the middle
  region's receivers had no pusher until 30 s into the timed part in the control. At d0ddc4d that lasted 42 s, and to the end.
- **Some tens of receivers in each region never got a pusher back.** At d0ddc4d the worst fell behind by up to a second each
  second, and caught up only after the load had ended. Why they got so little is not known. The window that badecc4 put on
  history across long links is a suspect, but no run has tested that. The simulator later showed
  [the same symptom](../decisions/0058-crowds-of-laggards.md#laggards-at-many-places) with another cause.
- **The simulator does not reproduce the difference.** In a scratch build, 4 or 5 receivers shared one machine's line. At 460 MB/s
  for each machine the old and the new code collapsed alike, and at 500 the new was slightly better.

## Long runs

quiet-peak.yaml ran for 1,800 s, with 12 receivers and retention on, over 72,416,069 commands each time.

| commit | machines | median of the 10 s p99s, for each five minutes | changes of leader | memory: core, receiver | promises |
| --- | --- | --- | --- | --- | --- |
| 56e3630 | 4 | 140, 190, 259, 308, 386, 420 | 1 | 478, 132 MiB | held |
| 5ff624c | 3 | 895, 143, 163, 166, 165, 187 | 6 | 690, 141 MiB | **third broken** |
| d0ddc4d | 10 | 119, 101, 108, 101, 119, 99 | 0 | 411, 131 MiB | held |

The growth in the first was the lab's own. In the second, the real network lost packets on the way to the western machine:
the other two retransmitted 330,000. Its cores fell up to 20 s behind, mostly between 90 and 260 s, and the longest wait was
3.8 s. Once more recovery was slow: while the
cores there were behind, their receivers fetched from other regions too, which added to that machine's load.

The third gave each core a machine of 4 cores, and each region's receivers another. Its waits were flat, and the longest was
558 ms. Its peak memory is within 2 MiB of that of the ten-minute runs on such machines.

Ten quiet minutes, one figure for each run:

| file | commit | changes of leader | p99 |
| --- | --- | --- | --- |
| quiet-night.yaml | 5ff624c | 0, 0, 0 | 82, 75, 98 |
| quiet-night.yaml | af746e3 | 0, 0, 0 | 78, 119, 95 |
| quiet-peak.yaml | 5ff624c | 0 | 79 |
| quiet-peak.yaml | af746e3 | 1, 0, 4 | 590, 122, 2,556 |
| quiet-night.yaml, on one machine of 8 cores | d0ddc4d | 0, 0, 0 | 80, 96, 88 |
| quiet-peak.yaml, on ten machines | ceb12b9 | 0 | 101 |
| quiet-peak.yaml, on ten machines | d0ddc4d | 0, 0, 0 | 88, 90, 96 |

Both runs with changes also broke the third promise. The first had waits of up to 5.2 s in its first 28 s: a merge of the
long run's records was using the eastern machine when it began, and that machine fell behind. The last had waits of up to
4.8 s, from 204 s on, with one machine 10 ms overdue on average. The three at af746e3 ran on the same machines as the second long
run. On ten machines the older code had no change either, so the gain is the machines' and not the code's.

## A fault in the merge

Two machines' records were once left out of a merge, and the checker blamed the product for inventing commands. Each record
now names its run and place, and an incomplete set is refused (a939015).
