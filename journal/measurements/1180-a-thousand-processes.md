# A thousand processes after the work on zones, herds and uplinks

**The problem.** With 993 real receivers, 2c955e5 was late by up to 7 s in fleet-herd.yaml and 17 s in fleet-morning.yaml.
The cures ([961](../decisions/0961-a-zone-that-floods-its-link.md), [970](../decisions/0970-no-herd.md)) were judged in the simulator and on small real fleets.

**One machine cannot judge them.** fleet-night.yaml has the same 1,000 processes at a tenth of the rate. On 32 cores, in turn:

| commit | p99 in ms | late pairs, warm-up included | machine busy |
| --- | --- | --- | --- |
| 2c955e5 | 32,768; 2,687; 2,130 | 20 million; 1,573; 176 | 95 to 99% |
| e656f13 | 913; 807; 389 | none in the timed part | 92 to 94% |

The machine is full at the night's rate, so it says nothing about the peak.

**The questions for many machines.** Are fleet-herd and fleet-morning on time with real receivers now? And in which stage does
fleet-model's p99 lie? The smallest cluster that answers is the one that showed the failures: 31 machines of 8 cores, which were 50 to 85% busy.

## The first answer

Four machines held the cores and clients, and 27 the receivers. They are virtual, and the hypervisor took up to 39% of the worst one's time.
One run each at 830a824, with the logs in memory. The figures of 2c955e5, in brackets, are from other machines of that size.

| scenario | p50 | p99 | worst delivery | late receivers | copies across regions |
| --- | --- | --- | --- | --- | --- |
| fleet-model | 90 | 187 (293; 819) | 501 | 0 (7; 33) | 0.3 |
| fleet-herd | 124 | 1,466 (2,212) | 3,198 | 63 (403) | 0.5 |
| fleet-morning | 100 | 1,466 (2,474; 4,112) | 5,369 | 84 (135; 331) | 3.5 |

**The guess that small fleets predict large ones was wrong.** In fleet-morning the crowd still filled both links to the west, and the
cores there still fell 6 s behind. In fleet-herd half of the late receivers shared the worst machine, but the median receiver of every
region was 0.5 to 1.1 s behind while the lines were narrow. fleet-model's p99 is about 160 with no fault at all, mostly in relays' queues.

fleet-model's check failed for a reason of the method: the drain was cut to 20 s, and returning receivers were still catching up. They did so
at 50 of their 125 Mbit/s, with no load.

**The next question.** Two changes followed: "Put the cores and the live stream before a crowd's history", and "Make up an overload on
full lines, and keep trees shallow". The simulator approves of both, but it also approved of what failed above. Do they hold on the same 31 machines?

## The second answer

They hold. One run each, on 31 other machines of that size, of which the worst lost 23 to 33% of its time. The code ends with
"Cut the estimate of a jammed uplink to what it carries". The changes were not run apart here.

| scenario | p50 | p99 (asked) | worst delivery | late receivers | copies across regions | depth |
| --- | --- | --- | --- | --- | --- | --- |
| fleet-model | 82 | 162 (160) | 914 | 0 | 0.2 | 6, was 9 |
| fleet-herd | 103 | 823 (300) | 1,706 | 0 | 0.3 | 8, was 15 |
| fleet-morning | 77 | 163 (200) | 732 | 0 | 0.5 | 8, was 16 |

- **fleet-morning.** The links to the west are still full for one second after the return, and the cores there then trail by 0.3 s.
  The crowd catches up in 17.5 s, where 12 are asked.
- **fleet-herd.** The median receiver falls 0.4 s behind in the first second, and stays there until the lines widen. The worst delivery has
  only 0.3 s to spare, so one run does not show that it is always on time.
- **fleet-model.** A receiver costs 14.1 CPU-s/GB, where 11 are asked.

fleet-broadband.yaml was not run. Its packed stream is about twice fleet-model's, which these machines cannot carry.
