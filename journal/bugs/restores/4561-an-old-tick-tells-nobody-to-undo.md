# An old tick tells nobody to undo

**Found by** the independent test of [4560](4560-three-places-dropped-a-positions-evidence.md), by a model. One answer in some 150,000 named
too late an index to undo from. It came from a receiver that had just been woken from a pause, which had lasted through a restore.

**Cause.** After a silence a receiver withholds word of a trim or a loss for 3 s, since what ends the silence may be old. An undo was
exempt, because every restore ends a silence. So a tick that had waited in a socket made the receiver judge by a history that was over.
If a restore of too early a backup had been mended by a second, it told readers to undo commands that the cluster had. Real
programs showed that in one of two runs of three pauses, and v0.5.0 did too.

| option | outcome |
| --- | --- |
| Withhold an undo for the 3 s as well | Every reader hears of every restore that much later |
| Withhold it unless the history has changed since the silence began | My first design. `TestANodeThatHearsTheCoresAgainTellsOfAnUndoAtOnce` rules it out |
| Withhold it unless the tick's stamp has moved on by as much as the receiver's timer, to within 2 s | Chosen. It compares two durations, and no clocks. If the cores' clocks went back, the answer takes 3 s |

**Test.** `TestAReceiverThatWakesToAnOldTickTellsNobodyToUndo` fails 20 times of 20 without the change.
