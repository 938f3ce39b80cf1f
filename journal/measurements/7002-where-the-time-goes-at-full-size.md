# Where the time goes at full size

## The questions

993 receivers at the peak need about 150 processors, so one machine of 32 can only simulate them, and the simulator has no machines that stall.

1. Where does the p99 of fleet-broadband go on real processes, since the changes for busy hosts, and how far is it from v0.5.0 and from fixed trees?
2. Do depots that can only dial out stay on time at that size, while hubs die?

The smallest cluster that answers them is that of the last such run: 84 machines of 8 processors with 12 receivers each, which were 43% busy at the median and 83% at the worst, and six for cores and clients.

Those runs left one more: are the late receivers the product's fault, or only that of machines which lack the time? The first run of each program met different machines that stalled.
So the second cluster has 10 receivers to a machine, which leaves each a third more than it needs when half of the time is stolen, and one machine for each core.
The two programs take turns three times, and the control runs once.

## The table

fleet-broadband: 993 receivers, 40,000 commands of 1 KB a second, while the leader pauses, 80 relays lose power, and then the leader does. The program is 276e4f11 merged with 897bda8e.
Each core had a virtual machine of 4 processors, and 102 machines of 8 had the receivers. Links were tunnels, and logs were in memory. Times are in ms, and commas separate the runs, which took turns.

| | now | v0.5.0 | limit |
|---|---|---|---|
| **Submit to delivery, p99** | **469, 276, 307** | 309, 227, 381 | 70 |
| The same, p50 | 101, 102, 103 | 95, 98, 102 | 36 |
| The same, worst | 5637, 3209, 1573 | 2893, 1489, 16170 | |
| Late receivers | 4, 5, 0 | 10, 0, 12 | |
| Until the commit: typical command | 59, 56, 61 | 54, 58, 60 | |
| The same, slowest 1% | 160, 117, 182 | 112, 128, 138 | |
| Until half of the receivers have it: typical | 100, 100, 99 | 93, 98, 100 | 74 with fixed trees |
| The same, slowest 1% | 204, 170, 241 | 166, 180, 183 | 117 with fixed trees |
| Until 90% have it: typical | 131, 140, 130 | 124, 120, 127 | |
| The same, slowest 1% | 635, 236, 313 | 231, 225, 238 | |
| Until the last has it: typical | 680, 868, 377 | 1343, 299, 13697 | |
| The same, slowest 1% | 5538, 2916, 1434 | 2621, 1294, 15925 | |
| Receivers' CPU-s/GB | 4.3, 4.4, 4.2 | 4.1, 4.1, 4.1 | 3.1 with fixed trees |

**The target of 170 is missed, and nothing is gained over v0.5.0.** The spread of the p99 is wider than any difference. The median is 4 ms worse, and the 90% mark about 10, in all three pairs. I did not trace that.

The limit is the links' delay alone: from the client to a majority of cores and on to the receiver, with no queue and no processor. It is 50 at the p99 while all cores run, and 70 once a central one is dead.
So the p99 is 4 to 7 times the limit, and the median 2.8 times. The control has fixed trees, one sequencer, no disk and no failures. It is no floor for the tail: 148 of its receivers were late, and its p99 was 9.9 s,
since a fixed tree cannot leave a machine that stalls.

### Where a delivery's time goes

This is the second run, and the two others differ mainly in the last column.

| stage | near the p50 | near the p99 |
|---|---|---|
| Three crossings between cores | 46 | 52 |
| All else up to the signed block: the client's way in, the proposal, the sync, the signature | 17 | 22 |
| Held back by senders | 0.2 | 19 |
| In queues and on lines, over up to 7 hops | 25 | 98 |
| The links' delay between relays, and checking | 3.5 | 4.5 |
| An earlier block, and the application | 9 | 92 |

### What the machines did

These are shares of all processors' time, from each machine's /proc/stat over the timed minute, in the three runs. The kernel's time is nearly all sockets. About a seventh of the first two columns is the tunnels' own work.

| machines | computing | sending (kernel) | disk | idle | stolen | some task waits for a processor |
|---|---|---|---|---|---|---|
| The cores' | 25 to 26% | 28 to 30% | 0 | 36 to 37% | 7 to 10% | 41 to 43% of the time |
| The 90% of the receivers' that lost least | 16% | 18 to 19% | 0 | 53 to 57% | 9 to 12% | 14 to 15% |
| The one that was last most often | 14 to 16% | 14 to 16% | 0 | 14 to 17% | **52 to 56%** | 41 to 45% |

### Why the last were last

They were on slower machines. In each run three machines were last for 65 to 93% of the commands, and those had 46 to 57% of their time stolen, in stalls of up to 230 ms. Every late receiver was on one
that lost 56%. Such a machine ran for 2.2 to 2.4 processors in all, and ten receivers need 1.8 without their tunnel. It sent a tenth as much as the others, so it had rightly stopped relaying.
That shows that it had almost nothing to spare, and not that it had too little: others that lost as much were on time.

## What stands in the way

- **The tail is processor time.** A receiver that cost a fifth less would have room on those machines. Decompression is 39% of it, and the control, which has no protocol, still costs 3.1 of the 4.3. [7501](../measurements/7501-huge-pages-and-shared-pages.md) has what failed.
- **The median is the cores' crossings and the relays' queues.** A piece takes 3 to 4 ms on a line of 200 Mbit/s at each hop. With hubs the depth is 3, and the median is 79.

## Hubs

fleet-hubs ran with 9% of the receivers as hubs of 1,500 Mbit/s, since no machine here sends the 5 Gbit/s that its 1.6% need. A fifth of them die. One run each, on different clusters, so the two differ in more than the program.

| | p50 | p99 | late receivers | of those, on machines that lost under 15% |
|---|---|---|---|---|
| 6efc36a6, with 12 receivers to a machine | 118 | 3047 | 58 | 13 |
| After [7401](../bugs/delivery/7401-pieces-sized-for-uplinks-that-carry-none.md) and [7402](../decisions/7402-hosts-that-stall-pull-and-hubs-that-stall-give-way.md), with 10 | 79 | 322 | 6 | 0 |

## The first cluster

With 12 receivers to a machine and two or three cores on one, fleet-broadband at 6efc36a6 had a p50 of 114 and a p99 of 6,685, with 43 late receivers. Three machines lost over half of their time.
v0.5.0 then met one such machine, and had 127, 717 and 12. I first read that as a regression. But 12 receivers are 1.2% of the fleet, so the p99 mostly counts how many machines stall.
Twelve late receivers of the first run were on a machine that lost only 8%, and stalled once for 0.8 s. I did not find why they stayed late.
One more run was wasted, since v0.5.0's lab needs an authority file of its own making.
