# Small pieces with pulls and zones, on real processes

Simulated, depot-storm.yaml had a p99 of 100 ms with both. These are runs of af872cb on one otherwise quiet machine of 32 threads, with throwaway switches.
*Uplink* is the median estimate among the leader's neighbors, in MiB/s.

| depot-storm.yaml; the true uplink is 15 | p50 | p99 | delivery p99 | commit p99 | CPU-s/GB | uplink |
| --- | --- | --- | --- | --- | --- | --- |
| 0422f13, before either | 108 | 252 | 203 | 89 | 10.8 | |
| 29c280a: sizes by time | 83 | 224 | 177 | 88 | 14.1 | 16 to 27 |
| af872cb: and pulls and zones | 75 | 160 | 96 | 88 | 16.6 | 11 to 21 |
| The same, timing uplinks by trains alone | 83 | 154 | 103 | 86 | 13.4 | 31 to 49 |

The target of 140 is missed. The commit alone has a p99 of 88, where the simulator's stand-in has about 50. In the last row the high estimate made parts of 64 KiB. That cost
8 ms at the median and saved a fifth of the processor time, so 32 KiB is near the end of what smaller parts can gain on this machine.

| peak.yaml; the true uplink is 119 | p50 | p99 | late | switches a node and minute | uplink |
| --- | --- | --- | --- | --- | --- |
| 29c280a | 76 | 111 | no | | 122 to 144 |
| af872cb | 354, 287 | 5,374, 5,210 | yes | 41, 36 | 47 to 65 |
| With an acknowledgment for each quarter of a window, as before | 160 | 922 | yes | 21 | 52 to 64 |
| Timing uplinks by trains alone | 148 | 2,195 | yes | 19 | 141 to 145 |
| Told the true uplinks | 114 | 336 | no | 4.5 | 119 |

At peak the machine is over 80% busy. Timing an uplink by its pieces then takes waits for a processor for a slow line, and halves the estimate. Parents admit children by that estimate.
True uplinks end the lateness, and leave a p99 of three times the earlier one, whose cause was not found. Leaving acknowledgments out, which cost nothing in the simulator (journal 152), made it worse.

On another machine with 0b2f09d, parts of 64 KiB for part of the run gave a p99 of 354 at peak, against 3,621 with 128. That machine's host took 75 s of processor time from the second run, so the two say little.
