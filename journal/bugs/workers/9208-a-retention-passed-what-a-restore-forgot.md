# A retention passed the workers that a restore forgot

**Found** by a tester. A worker was declared after the backup, and was stopped for the restore. Within 12 s of `found` the retention had deleted its next command, while `await` still called its node `unknown`.

**Cause.** The retention had a rule of its own. It waited only for receivers that had not reported, and a restarted receiver reports without knowing its workers. It left out the cores, and depots that joined after the backup.

**Fix.** It goes by the three records that `await` goes by: the receiver's `Vouched`, that of the cores, and that of the roster. So does the question before a trim.

**Cost.** After a restore, a retention deletes nothing until the operator has run `expect` for the cores and each restarted depot, or a disk is low. That holds for a cluster that was restored long ago too.

**Tests.** `TestARetentionWaitsForTheWorkersThatARestoreMayHaveLostAtTheCores`. `TestARetentionWaitsForADepotThatHasNotReportedSinceARestore` had required that a mere report ends the wait.
