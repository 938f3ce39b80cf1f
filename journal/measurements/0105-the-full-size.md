# The full size

fleet-storm.yaml has 993 receivers at peak, 41 GB/s in all. At 265f100 its p99 was 20 and 40 s on 256 machines of 4 cores.
The machines are virtual, their traffic goes through tunnels that use their own cores, and their speeds differ by up to twice.

## Rehearsal

78 receivers at peak on machines of 8 cores, 6 or 7 to each, so that some broke. The p50 was 95 ms. Six receivers on the two weakest
machines were late, and the others stopped using them as relays. Under the control's fixed trees nearly all were late.

## 256 machines of 4 cores (c69f979): too few

| | carried | delivery p50 | late | leader changes |
| --- | --- | --- | --- | --- |
| Tidewater | 37 GB/s | 2.6 s | most pairs; 126 receivers had not finished 25 s after the end | 8 |
| The control, run first, on cold machines | 10.5 GB/s | | nearly all; it took in 42% of the commands | |

Seen from outside, the median machine was 91% busy and the cores' 100%. The commit p50 was 385 ms. So these machines cannot carry the
load with any slack. It did not collapse as before, with 1.012 copies, but it moved 50 lanes a node and minute, reached a depth of 21,
and put 9 copies across regions. That is waste in an overloaded fleet, and it was not reproduced in the simulator.

## 498 machines of 4 cores, and 7 of 8 for the cores (b697012)

| run, in order | p50 | p99 | commit p99 | delivery p99 | late receivers | late pairs | leader changes | depth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| From a ramp | 166 | 391 | 247 | 255 | 2, on one machine | 0.10% | 7 | 9 |
| Cold, at peak | 136 | 301 | 156 | 218 | 4, on two | 0.17% | 4 | 10 |
| The control | 11,862 | endless | | | all 993 | most | | 5 |
| Cold, at peak | 177 | 864 | 502 | 487 | 3, on two | 0.12% | 10 | 9 |

Times are in milliseconds. The first run also warmed half of the machines.

- **Every late receiver was on the same two machines.** When late, they were 51 to 77% busy with two receivers, where the median was 44%, and mostly
  sent under 1 MB/s: the fleet had gone round them. The worst waits were 6.5 s, unbounded and 37 s. It looks like a limit of those machines,
  but no profile of them was taken.
- The control was meant to measure that limit, and cannot: its fixed trees fall behind everywhere, with no fault. Why was not traced.
- The first two runs allowed 15 s at the end, too little for the 80 killed receivers to catch up. The last allowed 75 s, and they took 57.
- Two changes of leader are planned, and there were 4 to 10. The heir's patience is at most 50 ms ([entry 94](../decisions/0094-the-heir-complains-first.md)), and these
  machines stall for longer. That is the likely cause of the last run's commit p99, and the first thing to try.
- The simulator gives a delivery p50 of 32 ms and a p99 of 87 for this file, against 61-65 and 218-487. It is far from the 25% that was wanted:
  it knows nothing of machines that stall.

These runs came before the last changes to the choice of parents (126235c, 6fee1c6).
