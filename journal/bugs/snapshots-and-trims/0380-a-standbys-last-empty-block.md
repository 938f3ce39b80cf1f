# A standby's last empty block hides a trim

**Found by** a tester of the fix for K21, which caused it.

**How it showed.** A reader's first receiver said that its index was trimmed, and its standby was cut off. It got neither the snapshot nor the error for as long as the cut lasted.

**Cause.** One receiver's error counts only once no other node has served. The standby answered each new call with its last empty block, which counted as service.

**Fix.** An empty block counts only if it is later than any that the reader has had.

**Test.** `TestACutOffStandbysLastEmptyBlockHidesNoTrim`.
