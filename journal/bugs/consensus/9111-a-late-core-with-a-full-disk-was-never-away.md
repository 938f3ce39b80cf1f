# A late core with a full disk was never set aside

**Found by** a tester, on real processes. One of seven cores returned late, and its disk filled while it caught up. When three others lost power 35 s later, they waited for an answer that it could not store. Six sound cores committed nothing.

**Cause.** A full disk counted only by way of a write that waits. A core that catches up stops before the last of its room, and so has none waiting.

**Fix.** A core that is behind, and whose disk is low, counts as away. It is set aside after the usual time, and comes back once it has room or is level.
That is an answer of the policy, and any is safe. A core that is set aside still votes.

**Cost.** As for any core that is set aside: commits need one of the three witnesses meanwhile.

**Test.** `TestALateCoreWithAFullDiskIsSetAside` fails without the fix.
