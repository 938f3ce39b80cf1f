# A thousand processes after the work on zones, herds and uplinks

**The problem.** With 993 real receivers, 2c955e5 was late by up to 7 s in fleet-herd.yaml and 17 s in fleet-morning.yaml.
The cures ([961](961-a-zone-that-floods-its-link.md), [970](970-no-herd.md)) were judged in the simulator and on small real fleets.

**One machine cannot judge them.** fleet-night.yaml has the same 1,000 processes at a tenth of the rate. On 32 cores, in turn:

| commit | p99 in ms | late pairs, warm-up included | machine busy |
| --- | --- | --- | --- |
| 2c955e5 | 32,768; 2,687; 2,130 | 20 million; 1,573; 176 | 95 to 99% |
| e656f13 | 913; 807; 389 | none in the timed part | 92 to 94% |

The machine is full at the night's rate, so it says nothing about the peak.

**The questions for many machines.** Are fleet-herd and fleet-morning on time with real receivers now? And in which stage does
fleet-model's p99 lie? The smallest cluster that answers is the one that showed the failures: 31 machines of 8 cores, which were 50 to 85% busy.
