# A leap over no lost command

**Found by** an independent tester of applications, by reading, and shown with a stand-in for the log. When a block without commands was lost, `SnapshotIfTrimmed` loaded a later snapshot, and skipped commands that the log had.

**Cause.** Every `LostError` counted as a gap.

**Fix.** One whose `Next` is its `Index` is passed on, as it was when there was no later snapshot. The reader subscribes again.

**Cost.** A replica that meets such a block ends with that error, where it might have leapt.

**Test.** `TestOnlyALossOfCommandsIsLeaptOver`.
