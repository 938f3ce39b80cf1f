# A child's jammed uplink stopped its own stream (part of D15)

**Found by** a model, in traces of the marked test of uplinks that narrow twentyfold. All figures are simulated.

**Cause.** Two relays often feed each other in different lanes. When one's uplink narrowed, its Acks waited behind its own pieces on that connection. The other's window stayed full for 0.75 s, on a way with no queue.

**Fix.** The parent sees that wait in the pieces that it gets. While its own pieces meet no queue, its window grows by what the lanes bring in that time.

| on 36 seeds | late | the worst wait's mean, ms |
| --- | --- | --- |
| Before | 20 | 2,064 |
| **This fix,** in a trial form | 16 | 1,976 |
| And one child alone may cut an estimate, if it shows a jam and under a quarter of it (D14) | 10 | 1,816 |
| And a relay that leaves a Subscribe unanswered is penalized | 7 | 1,695 |

**The bug is open,** and the first step alone is within the noise. The last two are not in. With both, `TestMostOfARegionReturnsAndNobodyIsLate` was 40 ms late, and a receiver that is short of time
got just under 90% of what it can carry. Both tests pass without the penalty. The cut by one child was not run on all the seeds without it, and is the first thing to take up.

**Test.** `TestAChildWhoseAcksWaitOnItsJammedUplinkIsStillFed`.
