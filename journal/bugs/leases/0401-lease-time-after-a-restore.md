# A restore took lease time back unnoticed

**Found by** an independent tester of applications. A lease expired in an idle stream after a backup. The restore lost no command, so a replica went on with no error.
Its lease time fell by 11 s, and the lease was renewed with its old token.

**Cause.** A restored log goes on from the lease time of the backup's last block. Readers are told of lost commands, but idle blocks have none.

**Fix.** A replica holds its lease time still until the cluster's has caught up. If a command comes before that, it ends with an `EpochError`, from that command on.
That covers copies that are put back too.

**Weighed, and left.** The founding could move lease time on by what the wall clocks say has passed. But the founders cannot tell a lease that expired after the backup
from one that was renewed after it, which is the usual case. Moving on would hand the second to another holder while the first is still within its term, and would make the
exclusion rest on wall clocks. Going on from the backup can only revive a lease that nobody else was granted.

**Cost.** A replica may end after a restore that loses no command.

**Still so.** The lease does come back. [Entry 540](0540-what-a-restore-cannot-know-of-leases.md) says why, and which readers are told.

**Tests.** `TestARestoreTakesNoLeaseTimeFromAReplicaUnnoticed`; and for what is open, `TestARestoreRevivesNoExpiredLease`.
