# Cores that come back, measured beside v0.5.0

**Question.** What does voting past a gap ([4300](../decisions/4300-a-late-core-votes-past-its-gap.md)) gain on real processes, on a quiet machine?

**Method.** The west's two cores are cut off for 40 s at 40,000 dispatch commands a second. A second after their return the three central cores crash, for 20 s.
The links between regions carry 300 Mbit/s. One otherwise idle machine with 32 AMD EPYC threads, logs in memory, cbfc9045 and b493d709 in turn. Times are in ms.

| | v0.5.0 | b493d709 | target |
|---|---|---|---|
| Longest commit gap | 19,142; 18,879; 19,198 | 567; 583; 518 | 1,000, met |
| p99 from submit to delivery | 27,132; 28,049; 23,593 | 2,474; 5,177; 1,778 | 600, **missed** |
| p99 from submit to commit | 27,132; 28,049; 23,462 | 2,408; 5,112; 1,696 | |
| p99 from commit to delivery | 221; 297; 475 | 268; 248; 224 | |
| A core's peak memory, MiB | 458; 458; 476 | 754; 874; 718 | 1,024, met |

No run broke a promise, and none had a late delivery.

**What is left.** Nearly all of the p99 is before the commit, and the second after an event has the same wait. So commits go on, but for some seconds more slowly than commands arrive.
A guess, not yet traced: the late cores' catching up takes most of the one link that their votes now need too.
The runs with an absence of 5 minutes, and with a core set aside, have only been made on busy processors and at 12,000 commands a second.
