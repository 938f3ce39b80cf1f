# A checkpoint judged by its sender's setting

**Found by** an independent tester of this round's fixes. While one core was down, the others ran with `--retain-past-snapshot`, and then without. It returned, took their checkpoint, and so deleted the last copy of commands after the newest snapshot.

**Cause.** `wouldDelete` read the sender's present setting, which does not say how its log came to begin where it does.

**Fix.** A status tells the first index that the snapshots need. A core that keeps to the snapshots gives up its log only if the sender's begins at or before that index, or if its own ends before it and no other core has more.

The same tester read that a checkpoint of format 1, which has no time, passed for older than any age. It now passes for none.

**Cost.** Up to ten bytes in a status. A core that returns with commands which a snapshot needs, and which the others have deleted, waits for the operator. That also follows if all snapshots that let them delete those were withdrawn meanwhile.

**Tests.** `TestACheckpointPassesNoSnapshotAfterItsSenderDropsTheFlag` and `TestACheckpointGivesUpOnlyWhatTheCoreMayDelete`.
