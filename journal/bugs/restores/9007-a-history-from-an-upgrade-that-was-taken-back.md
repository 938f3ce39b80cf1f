# A history from an upgrade that was taken back

**Found** by a tester (N32), and known before (entry 2605). Upgrade from v0.3.0, restore, go back, and upgrade again: a receiver still has the signed history of that restore, and every core stops for it.

**Cause.** A rewrite of the guide dropped the step that deletes the file.

**Tried on paper,** for a fix in the program. The cores hold an unsigned history, and hear of a signed one. So do cores of v0.3.0 that have missed a restore, and those must stop.

| evidence | why not |
| --- | --- |
| The cores have blocks that are later than the signed history | So have cores that missed a restore and went on. And a clock would decide which history lives |
| The receiver notices that v0.3.0 has run since | A receiver that was off all the while has nothing to notice |

**Fix,** in the procedure. The step is back, and now belongs to the upgrade, where it was part of going back. Every receiver passes through that, whichever way the operator went back. Before v0.4.0 no history was signed,
so the file cannot be a true one.
