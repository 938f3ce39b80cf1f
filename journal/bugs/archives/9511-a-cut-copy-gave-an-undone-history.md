# A copy that was cut short gave an undone history as the newest

A tester cut a copy of an archive off near the end of its first epoch. `verify` failed, since the object `archive` was missing. But `export` and `restore` exited 0, with
commands that a restore had undone.

**Cause.** Each epoch has a witness of the earlier ones, and none of the later. Only `verify` looked for the id.

**Fix.** A copy that goes by names takes the id and the marks of the place after all epochs. If a store has neither, nobody gets "the newest history" from it. Its epochs still open
by number, so a last copy can be restored. A doubt about only its end would not have done: a restore to an earlier index asks nothing about the end.

An archive whose id was deleted to part it from its original still has those marks, and reads as before.

**Left.** A copy in another order can have the id and nothing of its last epoch. It equals an archive that was put back, which `verify --cores` notices.

**Test.** `TestACopyThatEndsWithItsFirstEpochGivesThatOnlyByItsNumber`.
