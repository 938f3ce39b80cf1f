# A checkpoint judged by its sender's setting

**Open. Found by** an independent tester of this round's fixes. While one core was down, the others ran with `--retain-past-snapshot`, and then without. It returned, took their checkpoint, and so deleted the last copy of commands after the newest snapshot.

**Cause.** `wouldDelete` reads the sender's present setting, which does not say how its log came to begin where it does.

**Why it stays.** The core must compare the checkpoint with the first index that its own snapshots need, which agreement is not told. A wrong bound would strand cores, and there was no time to check one.

**Test.** `TestACheckpointPassesNoSnapshotAfterItsSenderDropsTheFlag`, marked as a known bug.
