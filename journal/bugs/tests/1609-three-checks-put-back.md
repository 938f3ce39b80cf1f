# Three checks put back

Journal 1450 found them loosened in the agreement simulator.

| | now |
| --- | --- |
| C4 | A motion to move a core is noted with the generation that it was made from. It fails the run if it takes effect on a later list |
| C5 | Damage excuses no failed fill, scrub or check of the files. Each of some joined errors needs a cause of its own |
| C6 | A publisher's error must be a refusal, a wait for other cores, or a fault of the disk. An `EpochError` needs a command that is of another epoch than the publisher named |

C6 goes by the kind of the error, and not by whether that fault is in force at that moment.
It found one defect, in seed 589 with measured retentions: a publisher whose core heard no majority in time got a bare error of its context. That wait, and the one for a verdict to be stored, now name their cause.
