# Figures of earlier commits

[The performance page](../../docs/performance.md) gives the figures of one commit. These are the earlier ones, with their methods,
for comparison. All but the sections on replicas, the fleet's view and snapshots were measured before the release 265f100, and so with
the gossip and the payload routing that have since been replaced. The targets are those of the time.

TLS, signatures and fsync are on throughout, commands are 1 KB unless stated, and every delivery is checked. Times are in
milliseconds. Figures separated by commas are separate runs; a lone figure is one run.

Unless stated, the commit is e9634cb and the machine is a virtual one with 32 AMD EPYC threads and one disk, and little
other work. Its host is shared, and takes processor time from it unevenly. Figures marked 1f33150 are from a second such
machine. That commit lacks two fixes: for a neighbor that pulls too much history, and for a reader of an idle stream.

## The main number

The p99 from submit to delivery at 40,000 commands a second, to 100 receivers in three regions, while the leader pauses,
the eight busiest relays lose power, and then the leader does. The links alone take 50.

```sh
tidewater lab run scenarios/storm.yaml --out out
```

| | target | 1f33150 | e9634cb |
| --- | --- | --- | --- |
| **p99** | 300 | **146, 120, 117** | **266** |
| p50 | | 73, 70, 69 | 67 |
| p99 in the second after a fault | 500 | 301, 228, 222 | 233 |
| worst | 800 | 431, 377, 374 | 757 |
| longest commit gap | 250 | 92, 94, 94 | 112 |
| copies taken in | 1.03 | 1.000 in each | 1.000 |
| receivers' CPU-s/GB | 4 | 3.84, 3.90, 3.94 | 3.49 |
| largest receiver, MiB | 200 | 132 in each | 132 |

The scenario uses up to three quarters of the machine, so the result depends on the host. In the last column the longest waits
were not at a fault, and their cause was not traced. [An earlier entry](0016-the-main-number.md) compares earlier commits.

## Where the 2 s promise was missed

Order and durability held in every run below.

| case | result | cause |
| --- | --- | --- |
| `fleet-storm.yaml`: 993 receivers at peak on 231 machines (d0ddc4d) | 14% and 28% of pairs are late, by up to 120 s | Not established. The machines' network was near its limit, and some receivers never caught up ([the runs](0078-many-machines.md#the-third-attempt-was-worse)). The next row had that symptom too until 1f33150; the run has not been repeated |
| 200 of 993 receivers return at once from ten different places (`known-late/scattered-laggards.yaml`; **simulated**, 1f33150) | All catch up within 32 s, but some are still 7.2 s behind when their allowance ends | Only the cores have history, and their lines are full ([laggards](../decisions/0058-crowds-of-laggards.md)) |
| A machine with no processor time to spare | `fleet-night.yaml` once had a p99 of 6.9 s and a worst wait of 39 s, with the machine 95% busy (2e55d48). **Simulated**, 3 s of up to 20% too much load put receivers about 2.3 s behind | Late blocks are pulled, and pulls cost more than pushes |
| Cores restart behind a link of 2.1 streams (`known-late/cores-return.yaml`; 1f33150) | 4.0 and 5.2 s | Their catch-up crowds out the pushes to their region ([thin links](../decisions/0019-thin-links.md#not-solved)) |
| A link of 1.4 streams between regions (`known-late/barely-linked.yaml`; 1f33150) | 4.3 and 8.0 s | Three copies cross until the link is judged full, and that backlog drains slowly |
| Downlinks of 1.1 streams while relays die (`known-late/barely-down.yaml`) | 7.4 s in one of three runs at 2e55d48; two at 1f33150 held | The line has almost no room to make up for a fault |
| Random fleets, **simulated** (1f33150) | A late block in 2 of 10,000 `Chaos` seeds, and in 6 of 1,000 of the harder `Ordeal` | [The seeds](../decisions/0059-slow-relays-and-stale-queues.md#where-it-stands) |

On real machines the promise has held at peak with up to 720 receivers, and at three quarters of peak with 993, both at
af746e3. The largest such run since then had 192.

## The other scenarios

`tidewater lab run scenarios/NAME.yaml --out out`. All five promises held unless the row says otherwise. Copies are the
most in any run.

| scenario | p99 | longest commit gap | changes of leader | copies | targets missed, and remarks |
| --- | --- | --- | --- | --- | --- |
| peak | 142 | 44 | 0 | 1.000 | The worst receiver's p99 (209, for 200) |
| peak (1f33150) | 201, 126, 100 | 27, 69, 18 | 0 | 1.000 | p99 (150) once, and the worst receiver's p99 twice (358, 203) |
| leader-faults | 340, 367, 272 | 100, 103, 106 | 6, 8, 6 | 1.001 | none |
| leader-faults-lan | 21, 13, 9 | 42, 37, 36 | 2 | 1.001 | none |
| shifting-links | 481, 424, 426 | 103, 106, 102 | 4, 3, 4 | 1.001 | none |
| lost-disks | 1,073, 1,081, 967 | 274, 222, 215 | 5, 8, 6 | 1.026 | The file has none. The gap is near 250, or over, when a majority returns whose only sure cores are 70 ms apart, and a new command then waits about 300 |
| dawn | 179 | 26 | 0 | 1.001 | none |
| herd | 481 | 16 | 0 | 1.003 | none |
| backlog | 97 | 22 | 0 | 1.009 | none. The region catches up in 20 s |
| fleet-night | 598 | 181 | 0 | 1.002 | p99 (300) and the worst delivery (1,407, for 1,000), with the machine 78% busy. af746e3 gave 137 to 183 on a quiet host |
| forced-tuning | 2,310 | 1,461 | 322 | 1.706 | has none. Forced tuning is exempt from the 2 s |
| smoke | 96 | 37 | 1 | 1.000 | none |
| churn (af746e3) | 84, 86, 85 | 13, 9, 12 | 0 | 1.001 | none |
| mixed-sizes (af746e3) | 133, 132, 127 | 24, 23, 27 | 0 | 1.012 | none |
| lopsided (af746e3) | 346, 301, 322 | 13, 4, 5 | 0 | 1.001 | none |

## Long runs

These have 12 receivers. The target is no change of leader.

| run | machines | changes of leader | p99 |
| --- | --- | --- | --- |
| `quiet-night.yaml`, 10 minutes | one, for all three and the first run below | 0, 0, 0 | 87, 87, 87 |
| `quiet-peak.yaml`, 10 minutes | one, which the last two runs shared | 0, 0, 0 | 98, 101, 101 |
| `quiet-peak.yaml`, 30 minutes, with retention (d0ddc4d) | ten of 4 threads | 0 | 113 |

In the 30 minutes a core stayed under 412 MiB and a receiver under 132, as in the shorter runs. The usual p99 of each five
minutes was 119, 101, 108, 101, 119 and 99. Give each core a machine: with a region's cores and receivers on one, af746e3
[changed its leader and was late](0078-many-machines.md#long-runs) when that machine fell behind.

## Many machines

`fleet-storm.yaml` on virtual machines of 4 to 8 AMD EPYC threads, joined by a tunnel. See
[the lab](../../docs/lab.md#several-machines) for the commands, and [the runs](0078-many-machines.md) for other sizes.

| run | machines | p50 | p99 (400) | worst (1,000) | copies (1.03) | the 2 s |
| --- | --- | --- | --- | --- | --- | --- |
| **993 receivers, as in the file** (d0ddc4d) | 231 | 522, 1,524 | 76,022, 79,692 | 119,767, 113,414 | 1.026, 1.030 | **missed** |
| The same (af746e3) | 187 | 97, 97, 99, 107 | 623, 602, 905, 1,163 | 10,046, 8,617, 4,397, 13,185 | 1.005 at most | **missed** |
| 993, with the rate and all caps times 0.75 (af746e3) | 187 | 87, 87 | 191, 180 | 461, 629 | 1.000 | held |
| 720 at the full rate (af746e3) | 187 | 81 | 175 | 620 | 1.000 | held |
| 192 at the full rate (ca5c7a1) | 24 | 89 | 244 | 700 | met | held |

Over real TCP with 1,500-byte packets, three regions, 6 receivers and 4,000 commands a second (05e1190), the p99 is 110 and
83 without loss, 95 and 80 with 0.1%, and 117 and 119 with 1%. There, cutting off a region stopped commits for 199. Its
return stopped them for up to 549, and a run with two cuts changed its leader ten times.

**Simulated**, from commit to delivery:

```sh
go run ./internal/sim/fleetsim scenarios/fleet-storm.yaml --receivers 2500 --block-kib 256 --stay-dead --noise 500us
```

| receivers | p50 | p99 | worst | late pairs | copies |
| --- | --- | --- | --- | --- | --- |
| 2,500 (1f33150) | 44 | 140 | 461 | 0 | 1.000 |
| 10,000 (80d6d9e) | 54 | 446 | 746 | 0 | 1.001 |

## Against other systems

`cd bench/peers && go run .`, one run at af746e3. [Its README](../../bench/peers/README.md) says how each system is set up. All but the
first row are at 4,000 commands a second.

| | Tidewater | etcd | etcd, 50 ms timeout | JetStream | GossipSub |
| --- | --- | --- | --- | --- | --- |
| Most commands a second | 282,155 | 46,941 | | 42,871 | |
| p99 to 50 receivers | 7.9 | 9.3 | | 30 | 22 |
| Copies taken in | 1.01 | | | | 5.17 |
| No link delay: p99 when quiet | 7.6 | 6.5 | 7.3 | 35 | |
| p99 through a pause of the leader | 7.8 | 838 | 103 | 779 | |
| p99 through its silent crash | 12 | 1,221 | 104 | 5,128 | |
| Three regions: p99 when quiet | 63 | 46 | 44 | 127 | |
| p99 through a pause of the leader | 118 | 1,035 | 499 | 850 | |
| p99 through its silent crash | 101 | 1,820 | 585 | 6,525 | |

When nothing fails, etcd is a little faster. Its leader starts next to the clients here, and Tidewater waits to fill
batches and blocks.

## Interfaces

`bench/local.sh PART`, at 3568aac unless stated: seven cores on loopback.

| part | target | measured |
| --- | --- | --- |
| `most`: commands a second over 4 s, 64 clients | 240,000 | 300,000, 294,000, 286,000. On another machine (ca8eacb): 278,000, 259,000, 230,000 (missed) |
| `lone`: commit p50 of one command (ca8eacb) | 2 | Go 1.73, 1.82, 1.63; gRPC 1.71, 1.86, 1.84; JSON 2.21, 2.17, 2.26 |
| `peak`: 40,000 a second for 60 s to 20 receivers (94432f9; the host took processor time) | | p50 16, p99 50, worst 209 |
| `overload`: 600,000 and 1,200,000 offered | flat | 272,000 and 267,000 committed; cores at most 571 MiB |
| `crowd`: p99 to delivery while 1,000 gRPC clients send all they can (ca8eacb) | | 208, 161, 180 in another process; 295, 174, 236 in the clients' own |
| `restart`: one core with 20 GiB of log (94432f9) | | ready in 295; 540 with none of it cached |

Submitting (`matrix`, `embedded`, `cli`), in commands a second:

| | 32 B | 1 KB | 1 MiB |
| --- | --- | --- | --- |
| Go, 1 / 1,000 clients | 861,000 / 910,000 | 207,000 / 222,000 | 295 / 144 |
| The same with an embedded receiver too | 1,054,000 / 959,000 | 219,000 / 232,000 | 251 / 216 |
| gRPC, 1 / 1,000 clients | 992,000 / 651,000 | 201,000 / 226,000 | 243 / 200 |
| JSON, one call at a time, 1 / 1,000 clients | 489 / 52,300 | 461 / 42,900 | 43 / 247 |
| `tidewater submit` | 1,152,000 | 216,000 | 231 |

Reading history (`history`, `cli`), in commands a second of all readers together. The 1,000 readers share four receivers and
read the same hundredth of the log, so those figures are mostly of cached blocks. The host took much processor time during
this part; some of the 1,000-reader figures were twice as high at a6ebf71.

| | 32 B | 1 KB | 1 MiB |
| --- | --- | --- | --- |
| Embedded receiver, 1 / 1,000 readers | 9,277,000 / 28,242,000 | 551,000 / 32,310,000 | 759 / 17,000 |
| Go subscriber | 6,417,000 / 8,573,000 | 390,000 / 1,419,000 | 447 / 1,424 |
| gRPC | 2,422,000 / 10,399,000 | 357,000 / 1,551,000 | 458 / 1,539 |
| JSON pages | 164,000 / 2,347,000 | 57,000 / 800,000 | 81 / 1,067 |
| JSON stream | 257,000 / 2,838,000 | 89,600 / 776,000 | 155 / 1,096 |
| `tidewater tail` from a receiver / from a core | 6,026,000 / 5,730,000 | 422,000 / 316,000 | 356 / 357 |

Since commands have a time, gRPC and JSON readers of 32 B commands take about 40% more processor time than these figures did.

[Replicas and leases](../../docs/state.md), with `go test ./replica ./lease -run '^$' -bench .` at 4ca4ec8, against a cluster of one core on a busy machine:

| | small | large |
| --- | --- | --- |
| `Replica.Submit` or `Acquire`, 1 / 1,000 callers | 5.7 ms a call | 64,000 a second |
| Applying a renewal, with 10 / 1,000,000 leases | 1.7 µs | 2.1 µs |
| A snapshot of those, and its restore | 33 µs | 3.7 s |

## The fleet's view

`go test ./internal/admin -run '^$' -bench FleetView` runs seven cores' views and the receivers' reporters in one process, over TLS
on loopback, with made-up statuses and no stream. The machine's 32 threads were overloaded by other work.

| receivers | `status --fleet` takes | bytes a second for each receiver, both ways | processor time for each receiver, both ends |
| --- | --- | --- | --- |
| 1,000 | 79 ms | 183 | 0.19 ms a second |
| 2,500 | 92 ms | 181 | 0.17 ms a second |

The bytes are 0.0005% of the stream at peak, and under 1% down to 20 commands of 1 KB a second. The time is about 0.1% of what a
receiver uses at peak. A core that hangs adds 1.5 s to the answer, and none can delay it past 4 s.

## Snapshots

On one machine of 32 processors, which other work also used. `tidewater lab run scenarios/snapshot-crowd.yaml`, on two seeds:

| 100 new depots in one region load 256 MiB, on lines of 100 Mbit/s | |
| --- | --- |
| Copies that the cores send | 2.5 and 2.0 |
| The slowest load | 35 and 36 s, or 1.5 times what its line needs |
| Late deliveries at live depots | none |

Depots share a snapshot only while they load it at about the same place. With 24 depots on lines of 200 and 30 Mbit/s, the cores
sent 7.8 copies.

On a `dev` cluster of three cores, `tidewater publish` takes 2.7 s for 256 MiB and 64 s for 4 GiB, and `tail --from-snapshot` 1.1 and
29 s. The core that takes a snapshot sends a copy to each other core: at 400 Mbit/s that adds 30 ms to the p99 of commits while it lasts.

## For sizing

At peak a core uses about one processor and 400 to 550 MiB, and a receiver a sixth of a processor and about 140 MiB.
In one run with a killed leader, a core took 932 MiB. At the night rate a receiver stays under 70 MiB.

## The figures of v0.2.0

### The main number

The p99 from submit to delivery at 40,000 commands a second, to 100 receivers in three regions, while the leader pauses,
the eight busiest relays lose power, and then the leader does. [The lab](../../docs/lab.md#the-result) defines each figure.

```sh
tidewater lab run scenarios/storm.yaml --out out
```

The two commits ran in turn, after a few untimed seconds of load. All promises held. The machine was three quarters busy.

| | target | 6fee1c6 | the release before, v0.1.0 |
| --- | --- | --- | --- |
| **p99** | 95 | **154, 135, 150** | 216, 114, 124 |
| p50 | | 84, 75, 79 | 78, 68, 71 |
| p99 that the links alone take | | 50 | 50 |
| p99 in the second after a fault | 180 | 244, 215, 272 | 303, 242, 270 |
| worst | 350 | 375, 347, 348 | 604, 316, 348 |
| longest commit gap | 75 | 81, 72, 84 | 119, 92, 116 |
| copies taken in | 1.03 | 1.001 in each | 1.000 in each |
| receivers' CPU-s/GB | | 4.24, 4.09, 4.16 | 4.00, 3.86, 3.92 |
| largest receiver, MiB | 200 | 152, 154, 154 | 130, 130, 131 |
| largest core, MiB | | 516, 512, 544 | 495, 497, 499 |

The gap is shorter than at v0.1.0, but the median p99 is a fifth longer, and receivers take 6% more processor time.
In the first run of v0.1.0 the host took 2% of the processors' time.

### The other scenarios

`tidewater lab run scenarios/NAME.yaml --out out`. Each file says what it tests, and has its targets. Copies are the most in any run.
Those before 830a91b lack two later changes to how a receiver keeps its parents. For the scenarios that are not listed, see the journal's earlier figures.

| scenario | at | p99 | p99 at v0.1.0 | longest commit gap | copies | promises broken, and targets missed |
| --- | --- | --- | --- | --- | --- | --- |
| backlog, cut to 36 s with a partition of 15 s | b697012 | 97, 99, 95 | 104, 93, 98 | 16, 19, 22 | 1.007 | None. It catches up in 13 s; v0.1.0 in 11 to 12 |
| brownout, cut to 35 s | 798ed00 | 274, 257 | | 87, 52 | 1.024 | Catch-up (12.6 and 12.3 s, for 8), commit p99 (272 and 165, for 150), and once copies across regions (0.74, for 0.5) |
| coreless-region | 798ed00 | 138, 181 | | 7, 7 | 1.003 | None |
| crowded-hosts, cut to 35 s | 798ed00 | 261, 261 | | 12, 28 | 1.004 | None |
| dawn, cut to 15 s, on a starved machine | 1745543 | 3,572, 2,089, 420 | 3,555, 410, 3,293 | 111, 118, 30 | 1.042 | **Late in two runs**, as was v0.1.0. p99 (300); twice the worst delivery and copies |
| fleet-night | 798ed00 | 9,830 | | 967 | 1.040 | **Late**, from before the fault, with the machine 92% busy. p99 (300), the worst delivery (33,720, for 1,000), copies, and memory (134 MiB, for 80) |
| herd, cut to 22 s and one event | b697012 | 815, 623, 545 | 485, 545, 469 | 54, 24, 34 | 1.019 | Twice p99 (600). The share that switches at once (0.38 to 0.54, for 0.25) and switches a minute (28 to 32, for 15). v0.1.0 met all three, on 15% less processor time |
| large-commands, on 4 threads | 830a91b | 872, 848, 852 | | | | No promise |
| peak | dc16faf | 246, 184, 112 | 4,047, 237, 110 | | | p99 (75). The p99 follows the time that the host takes, which was more for v0.1.0 in each pair; it was late once |
| peak, on a starved machine | 1745543 | 3,523, 3,162, 2,998 | 4,325, 4,260, 1,147 | 271, 141, 112 | 1.032 | **Late in all three**, with 1 to 3 million pairs; v0.1.0 in two, with 30 million. p99 (75), the worst receiver's, changes of leader (2, 5, 4; v0.1.0 had 4, 0, 0), switches, and twice copies |
| satellite, on 4 threads | 830a91b | 754, 696, 729 | | | | No promise |
| spread-out | 798ed00 | 153, 140 | | 46, 18 | 1.001 | p99 (110). The depth is 6 |

The targets of large-commands and satellite were not compared in these runs.
The host of the starved machine took 5 to 14% of its processors' time, so those two rows show an overload. dawn was not repeated.
Warm-ups were cut to 8 s for backlog, 10 for herd and 15 for dawn.

### Large fleets

`scenarios/fleet-storm.yaml` on [several machines](../../docs/lab.md#several-machines) at b697012, beside [its control](../../docs/lab.md#the-control).
The machines are virtual, and their speeds differ by up to twice. Two receivers share one of 4 cores, and each core has one of 8.
With four receivers to a machine they are full, and most deliveries are late.

| 993 receivers | p50 | p99 | worst | late deliveries | copies | depth |
| --- | --- | --- | --- | --- | --- | --- |
| From a ramp | 166 | 391 | 6,546 | 0.10%, at 2 receivers | 1.003 | 9 |
| From a cold start at peak | 136, 177 | 301, 864 | unbounded, 36,871 | 0.17%, at 4; 0.12%, at 3 | 1.002, 1.001 | 10, 9 |
| The control | 11,862 | unbounded | | at all receivers | 1.003 | 5 |

Receivers took 4.5 to 4.8 CPU-s/GB and at most 161 MiB, and cores at most 617 MiB. The 80 that were down for 35 s caught up in 57 s.

The simulator counts from the commit, and is hopeful: for 993 receivers its p99 is 87, where these runs had 218 to 487.
For 2,500 receivers, **simulated** at 82de666 and cut to 30 s, the p50 is 34, the p99 113 and the worst 398, with a depth of 10 and no late delivery.

```sh
go run ./internal/sim/fleetsim scenarios/fleet-storm.yaml --receivers 2500 --block-kib 256 --stay-dead --noise 500us --warmup 6s --duration 30s
```

## At e754b5b

One whole run each, on a machine that took 3.1 to 3.3 CPU-s/GB at peak: the p99 was 111 ms in depot-storm.yaml, 109 in storm.yaml and 98 in peak.yaml. No run of v0.2.0 went beside them.

## Large fleets before v0.3.0

The first run of fleet-model.yaml was on machines that had just booted. Its misses have not been traced.

| | fleet-storm.yaml, on 505 machines, at bd4e6ed | fleet-model.yaml, with commands of 128 B, on 31, at f00245e |
| --- | --- | --- |
| **p99** | **174** | **455, 196, 208** |
| its target | 250 | 220 |
| p99 of earlier commits | 301 to 864 (b697012) | 487 (v0.2.0) |
| p50 | 92 | 102, 88, 94 |
| p99 that the links alone take | 50 | 50 |
| worst | 413 | 1,832, 504, 564 |
| late deliveries, of 2,300 million | 0 | 0, 0, 0 |
| longest commit gap | 109 | 280, 65, 67 |
| copies taken in | 1.012 | 1.010, 1.013, 1.015 |
| catch-up of the 80 killed relays, s | 27 | 16, 16, 17 |
| receivers' CPU-s/GB | 4.5 | 16.7, 15.5, 16.7 |
| largest receiver and core, MiB | 186, 629 | at most 147, 351 |

## One machine at f00245e

The next ran with the logs on disk, at f00245e and in turn with v0.2.0, and kept all promises.
The machine was a slower one than that of the figures above.

| scenario | p99 | its target | at v0.2.0 | p50 | worst | longest commit gap | CPU-s/GB, and at v0.2.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| depot-storm | 123, 115, 114 | 140 | 305, 254, 245 | 68, 68, 67 | 314, 232, 252 | 107, 48, 53 | 14.2, 9.9 |
| peak | 136, 118, 152 | 75, **missed** | 139, 112, 140 | 82, 78, 85 | 370, 231, 256 | 25, 21, 43 | 4.2, 4.2 |

| scenario, at f00245e alone | p99 | catch-up, s | its target, s |
| --- | --- | --- | --- |
| power-returns | 246, 213, 206 | 11.7, 11.2, 12.2 | 11, **missed** |
| brownout | 247, 213, 222 | 22.7, 19.8, 18.1 | 8, **missed** |
| coreless-region | 163, 180, 192 | 3.1, 2.7, 2.4 | met |
