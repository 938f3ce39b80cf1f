# A snapshot that was not read passed for good

**Found** as a lead by an independent test of disks, by a model, and staged here. Two cores of three had unnoticed damage in a snapshot. While the third was being removed, their reads of it
gave ESTALE. The third left, with the last good copy.

**Cause.** Before a removal the others read all that they store. For snapshots, an error that proves no damage was dropped, and the reading counted as done. Blocks did not have this mistake.

**Fix.** Such an error is `repair.ErrUnread` for snapshots too. It is logged, and the reading is repeated.

**Test.** `TestARemovalWaitsForSnapshotsThatCouldNotBeReread`. **Cost:** the removal waits for as long as the error lasts.
