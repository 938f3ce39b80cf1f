# After a restore, snapshots and trims did not find moved cores

**Found by** an independent tester of the fix that lets a restore find cores which were moved after the backup.

**How it showed.** Two of three cores had moved, and the third got an empty folder. It never voted, since it asked for the snapshot at the old addresses. So no move could be repeated, and no publish worked.

**Cause.** Only agreement's links used the address at which they had found a core.

**Fix.** The cores' calls about snapshots and trims use it too.

**Test.** `TestARestoreFindsCoresThatWereMovedSinceTheBackup`, which now publishes.
