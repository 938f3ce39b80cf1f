# Five scenarios before the release

The manual's table was of 827dc11, so 245829af was measured on virtual machines with 32 AMD EPYC threads that ran nothing else:
`tidewater lab run NAME.yaml --out out --data DIR`, with a fresh DIR in /dev/shm. storm and broadband ran in turn with v0.5.0 (cbfc9045), each
program in its own lab. The other three ran with 245829af alone, for lack of time, so they compare nothing. Storm and the first three pairs of broadband had one
machine, and the rest a second. The last two pairs of broadband were added because the first three looked worse.

These are all the runs, in order within each scenario. Times are in ms, from submit to delivery unless stated.

| scenario | program | stolen, % | p50 | p99 | worst | p99 to commit | worst from commit | p99 after a fault | commit gap | CPU-s/GB | receiver, MiB | core, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| storm | v0.5.0 | 0.6 | 97 | 4751 | 5857 | 4620 | 368 | 1229 | 105 | 4.3 | 178 | 534 |
| storm | 245829af | 0.1 | 65 | 113 | 250 | 93 | 198 | 187 | 67 | 4.1 | 183 | 565 |
| storm | v0.5.0 | 5.7 | 96 | 3588 | 4184 | 3178 | 1797 | 3998 | 132 | 4.3 | 189 | 535 |
| storm | 245829af | 1.6 | 67 | 126 | 223 | 108 | 137 | 168 | 68 | 4.1 | 187 | 567 |
| storm | v0.5.0 | 0.1 | 67 | 124 | 249 | 96 | 190 | 177 | 86 | 4.1 | 168 | 531 |
| storm | 245829af | 0.1 | 65 | 114 | 228 | 94 | 152 | 175 | 60 | 4.2 | 182 | 557 |
| broadband | v0.5.0 | 1.7 | 99 | 184 | 374 | 150 | 236 | 209 | 68 | 4.2 | 162 | 491 |
| broadband | 245829af | 17.1 | 266 | 13566 | 14445 | 13435 | 1942 | 13763 | 241 | 4.2 | 175 | 494 |
| broadband | v0.5.0 | 0.3 | 94 | 180 | 427 | 143 | 205 | 254 | 98 | 4.1 | 163 | 528 |
| broadband | 245829af | 1.0 | 103 | 193 | 444 | 152 | 274 | 305 | 118 | 4.3 | 174 | 535 |
| broadband | v0.5.0 | 0.0 | 76 | 120 | 221 | 101 | 137 | 166 | 64 | 4.1 | 158 | 481 |
| broadband | 245829af | 16.4 | 256 | 770 | 1325 | 655 | 698 | 844 | 150 | 4.3 | 174 | 422 |
| broadband | v0.5.0 | 57.5 | 30540 | 77070 | 78818 | 76546 | 6910 | 72352 | 404 | 5.2 | 170 | 458 |
| broadband | 245829af | 9.0 | 125 | 268 | 1153 | 229 | 229 | 259 | 81 | 4.2 | 183 | 540 |
| broadband | v0.5.0 | 11.2 | 131 | 338 | 1085 | 287 | 326 | 414 | 115 | 4.1 | 161 | 522 |
| broadband | 245829af | 1.6 | 91 | 274 | 575 | 213 | 224 | 208 | 79 | 4.0 | 176 | 548 |
| cores-come-back | 245829af | 4.4 | 92 | 420 | 820 | 305 | 548 | 754 | 497 | 4.1 | 126 | 837 |
| cores-come-back | 245829af | 1.8 | 90 | 440 | 813 | 350 | 299 | 737 | 475 | 4.0 | 127 | 832 |
| cores-come-back | 245829af | 1.0 | 91 | 356 | 741 | 236 | 320 | 668 | 500 | 3.9 | 129 | 854 |
| cores-come-back | 245829af | 1.8 | 92 | 426 | 861 | 264 | 407 | 811 | 508 | 4.0 | 127 | 775 |
| cores-come-back | 245829af | 0.0 | 88 | 379 | 791 | 276 | 343 | 733 | 469 | 3.7 | 126 | 798 |
| hubs | 245829af | 3.9 | 100 | 410 | 983 | 287 | 594 | 399 | 85 | 3.8 | 168 | 516 |
| hubs | 245829af | 6.8 | 116 | 255 | 1498 | 173 | 1384 | 999 | 106 | 3.8 | 172 | 523 |
| hubs | 245829af | 0.4 | 82 | 153 | 1259 | 110 | 1179 | 1044 | 76 | 3.9 | 168 | 524 |
| stalling-hosts | 245829af | 0.0 | 152 | 350 | 622 | 78 | 573 | 532 | 12 | 2.4 | 178 | 398 |
| stalling-hosts | 245829af | 0.0 | 160 | 354 | 538 | 77 | 484 | 455 | 12 | 2.4 | 176 | 397 |
| stalling-hosts | 245829af | 0.0 | 151 | 365 | 680 | 78 | 629 | 557 | 16 | 2.4 | 180 | 400 |

One run broke a promise: v0.5.0's with 57.5% stolen had 3,348,670 late pairs. No other had a late one.

- **storm** misses its p99 of 95 and its 170 after a fault (twice), and its commit gap of 65 (twice). Two of v0.5.0's runs waited seconds before the commit, one with
  only 0.6% stolen. Its sound run had 124, so the aim of 0.85 of v0.5.0's is not shown.
- **broadband** misses 120 in all five, and may have got worse. With under 2% stolen it had 193 and 274, against 184, 180 and 120. With about 10% it had 268, against 338.
  So few runs, with such different stolen time, settle nothing. A starved machine can still hold commands for 13 s before their commit. Neither was traced.
- **hubs** is on time, and misses its p99 of 100 and its 300 after a fault in all three.
- **stalling-hosts** and **cores-come-back** meet their targets in every run.
- Receivers take about 4 CPU-s/GB at the peak, as v0.5.0's do, where the aims are 2.7 and, packed, 3.2.

Not run: storm-dispatch, depot-storm, night, orphans, fleet-hubs-night, 30% of hosts stalling, and cores-come-back with an absence of 5 minutes.

## Broadband again, and herd

The guess that broadband had got worse was wrong. These pairs are of 1eb9161a, in turn with v0.5.0. Stolen time is here the host's count of waits, over 32 threads and the run's length.

| scenario | program | stolen, % | p50 | p99 | worst | p99 to commit | commit gap | CPU-s/GB | late pairs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| broadband | v0.5.0 | 34 | 9765 | 65536 | 66550 | 65536 | 383 | 4.7 | 186,864 |
| broadband | 1eb9161a | 27 | 762 | 5505 | 6716 | 5374 | 471 | 4.0 | 9,998 |
| broadband | v0.5.0 | 4.9 | 100 | 1229 | 2502 | 1106 | 158 | 4.0 | 0 |
| broadband | 1eb9161a | 0.1 | 86 | 147 | 265 | 119 | 69 | 4.0 | 0 |
| broadband | v0.5.0 | 0.1 | 77 | 129 | 299 | 104 | 72 | 4.0 | 0 |
| broadband | 1eb9161a | 0.1 | 75 | 123 | 257 | 102 | 75 | 4.1 | 0 |
| broadband | v0.5.0 | 0.3 | 80 | 139 | 266 | 110 | 55 | 4.1 | 0 |
| broadband | 1eb9161a | 0.3 | 79 | 132 | 269 | 106 | 75 | 4.2 | 0 |
| broadband | v0.5.0 | 0.2 | 76 | 124 | 256 | 102 | 57 | 4.1 | 0 |
| broadband | 1eb9161a | 0.2 | 75 | 118 | 238 | 101 | 60 | 4.1 | 0 |
| herd | v0.5.0 | 7.9 | 77 | 418 | 964 | | 57 | 9.2 | 0 |
| herd | 1eb9161a | 1.5 | 67 | 293 | 741 | | 26 | 8.5 | 0 |
| herd | v0.5.0 | 0.2 | 65 | 270 | 752 | | 21 | 7.8 | 0 |
| herd | 1eb9161a | 0.2 | 65 | 264 | 627 | | 17 | 8.1 | 0 |
| herd | v0.5.0 | 0.1 | 65 | 238 | 617 | | 12 | 7.7 | 0 |
| herd | 1eb9161a | 0.0 | 65 | 274 | 784 | | 17 | 8.0 | 0 |

In the three pairs with equal stolen time, broadband's p99 is 0.95 of v0.5.0's. Herd's is no better, and its receivers take 4% more processor time.

## The file of cores-come-back

```yaml
# The west's cores are cut off for 40 s at the peak. A second after they are back, the three central cores crash.
# Feasible: four cores with sound disks run and reach each other throughout, and their link carries the live stream three times over.
name: cores-come-back
seed: 74
warmup: 8s
duration: 70s
regions:
  east:    {cores: 2, receivers: 8}
  central: {cores: 3, receivers: 8}
  west:    {cores: 2, receivers: 8}
zones: given
links:
  - {between: [east, east], rtt: 2ms}
  - {between: [central, central], rtt: 2ms}
  - {between: [west, west], rtt: 2ms}
  - {between: [east, central], rtt: 30ms, jitter: 2ms, loss_percent: 0.01, mbit: 300}
  - {between: [central, west], rtt: 40ms, jitter: 2ms, loss_percent: 0.01, mbit: 300}
  - {between: [east, west], rtt: 70ms, jitter: 4ms, loss_percent: 0.05, mbit: 300}
nodes:
  - {who: {role: core}, up_mbit: 1000, down_mbit: 1000}
  - {who: {role: receiver}, up_mbit: 200, down_mbit: 200}
load:
  clients: 64
  regions: [east]
  skew: 1.1
  commands: dispatch
  rate:
    - {at: 0s, per_s: 40000}
events:
  - {at: 2s, do: partition, who: {role: core, region: west}, for: 40s}
  - {at: 43s, do: kill, who: {role: core, region: central}, for: 20s}
targets:
  max_commit_gap_ms: 1000
  end_to_end_ms.p99: 600
  core_rss_mib.max: 1024
```

## Figures of earlier commits

These stood in the manual, and were not measured for this entry unless they are above. "Now" means the commit that each part names.

### Scenarios

All are of 827dc11, with the logs in memory: `tidewater lab run scenarios/NAME.yaml --out out --data /dev/shm`.

| scenario | p50 | p99 | its target | worst | late |
| --- | --- | --- | --- | --- | --- |
| **storm** | 62, 61 | **102, 101** | 95, **missed** | 209, 200 | none |
| storm, with 28% of the machine's time stolen | 18743 | 87556 | **missed** | 88307 | **most** |
| storm-dispatch | 80, 61, 65 | 144, 98, 103 | 92, **missed** | 263, 213, 229 | none |
| broadband | 86, 69, 75 | 151, 117, 138 | 130, **missed** twice | 310, 240, 282 | none |
| depot-storm | 62, 60, 61 | 109, 102, 107 | 100, **missed** | 196, 204, 246 | none |
| night | 49.2, 49.4, 50.2 | 69.6, 69.1, 70.1 | 70, **missed** once | 89, 86, 85 | none |
| herd | 66, 65, 65 | 245, 257, 272 | 300 | 780, 621, 678 | none |
| orphans | 75, 74, 75 | 338, 140, 338 | 400 | 540, 310, 443 | none |
| fleet-herd, on 58 machines | 118 | 688 | 300, **missed** | 2304 | **30,118 deliveries** |

In turn with storm's three runs, v0.3.0 had a p99 of 207 and 114, and 48497 when it was starved too. In the first two,
the longest gaps between commits were 52 and 49, against 132 and 85, and receivers took 3.7 to 3.8 CPU-s/GB, against 4.2
to 4.3. Up to 5% of the time was stolen from the first runs of storm-dispatch and depot-storm.

fleet-herd has 993 receivers and commands of 128 B, and up to 64% of one machine's time was stolen.

**Simulated**, 2,500 receivers have a p50 of 66, a p99 of 147 and nothing late:
`go run ./internal/rigs/sim/fleetsim scenarios/fleet-storm.yaml --receivers 2500`. At 82cbd88, 10,000 had 73, 217 and
nothing late.

four-peaks [needs more processors](../measurements/1150-why-packed-commands-were-slower.md) than this machine has, and
fleet-night [fills it](../measurements/1180-a-thousand-processes.md). Those and the other scenarios have not been run on this
commit. The journal has [earlier figures](../measurements/0108-figures-of-earlier-commits.md).

### Cores that come back

Two cores are cut off for 40 s at that rate, and a second after their return three others crash. These are of 5fa72d3f, and
[the journal](../decisions/5600-the-backlog-after-a-vote-past-a-gap.md) has the method.

| | now | v0.5.0, in turn | target |
| --- | --- | --- | --- |
| Longest commit gap | 464 to 487 | 19 s | 1000 |
| p99 | 340, 422, 401 | 25 to 30 s | 600 |
| A core's memory, MiB | 726 to 803 | 463 to 469 | 1024 |

### Hosts that stall

In `stalling-hosts.yaml` every receiver runs for 14 ms of each 100. The worst delivery takes 3.0, 5.0 and 2.6 s, which **misses** the 2 s.
With 30% of the hosts stalling, the p99 is 3.1, 2.8 and 3.1 s, for a target of 0.5. These are of f472ffa2, and the journal's entries 5300 and 5301 have the method.

### The most commands a second

`bench/local.sh most` has 64 clients and seven logs on one disk. These are thousands a second, at 793653d.

| commands | now | v0.3.0, in turn |
| --- | --- | --- |
| 1 KB of random bytes | 296, 291, 259 | 287, 293, 261 |
| 1 KB of dispatch JSON, which compresses to a quarter | 469, 453, 429 | |

### A core's start

A start lists the folder and reads the last segment. `go test ./internal/server/core -run - -bench 'Start$' -benchtime 3x` times that with as many files as a log of each size has.
These are from three busy processors of an AMD EPYC, with the folder in the page cache, and without the replay of 32 to 64 MiB since the checkpoint.

| log | segments | start | heap after it |
| --- | --- | --- | --- |
| 128 MiB | 1 | 0.03 s | 1.8 MB |
| 2 TB | 14,900 | 0.23 s | 2.7 MB |
| 20 TB | 149,000 | 1.2 s | 9.3 MB |

The growth is the list of segments: 40 bytes for each 128 MiB of log, and up to a quarter more of spare room.

### Interfaces

The parts `matrix`, `embedded`, `cli` and `history` of `bench/local.sh` time each interface with commands of 32 B, 1 KB
and 1 MiB. The journal has [every interface beside v0.3.0](../measurements/1221-what-format-5-costs-each-interface.md). Most
are within a fifth of it. Text of 1 MiB loses most, about 40% of its rate, since the cores compress it.

| what | command | measured | at |
| --- | --- | --- | --- |
| `Replica.Submit`, with 1 and 1,000 callers | `go test ./replica ./lease -run '^$' -bench .` | 5.7 ms a call; 67,000 a second | 089f8e9 |
| `status --fleet` with 2,500 receivers that only report | `go test ./internal/admin -run '^$' -bench FleetView` | 86, 92 | 16f92ef |
| 100 new depots load a snapshot of 256 MiB: copies from the cores, and time over what their lines need | `tidewater lab run scenarios/snapshot-crowd.yaml --out out` | 2.5, 2.0; 1.48, 1.53 | 25fdac0 |
