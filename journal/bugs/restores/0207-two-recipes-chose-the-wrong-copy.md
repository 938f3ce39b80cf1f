# Two recipes chose the wrong copy (K161)

**Found by** an independent tester of snapshots and recipes. The guide called a surviving disk newer than the backup, and a restore from a core that had been down had 1 command of 101. And `vouch` took a backup of v0.1.0, after which one index was acknowledged twice.

**Cause.** The guide assumed that the survivor had been up. That release did not flag its backups, and the folder that the upgrade keeps has no flag either.

**Fix.** The guide has the operator compare the ends that `verify` prints. `vouch` refuses a folder of an earlier format. Its recipe is for a core that runs and waits, so nothing changes there.

**What stays.** An operator who puts such a copy in place, starts a core on it, and then vouches for it is believed, as for any old disk. Nothing in those files tells them from a core's own.

**Test.** `TestVouchRefusesACopyFromBeforeTheUpgrade`.
