# A hung disk stopped virtual time

**Found** by a whole run of CI: `TestHangingDiskOfTheLeaderHoldsNothingUp` hung under the race detector, with no processor time used.

**Cause,** from its goroutines. The test's hook hangs while the disk in memory holds its mutex. As a rule the log's writer is the one that hangs. This time a checkpoint was first, so the writer waited for the mutex, and virtual
time stands still while a goroutine waits for one. The product was not at fault.

**Fix.** That disk's lock waits on a `sync.Cond`, which lets time pass. The test is unchanged, and its disk hangs as wholly as before.

**Test.** `TestVirtualTimePassesWhileCallsWaitBehindAHookThatHangs`.
