# A checkpoint's transfer began again for ever (K143)

**Found by** an independent tester who tried the faults of other systems.

**How it showed.** After a trim, a replaced core stayed at index 0 if the checkpoint took its line more than 4 s.

**Cause.** A core leaves a parent under which its lag grows. Nothing is applied while a checkpoint comes, so the lag always grows, and each new parent
began at the first byte. On a thin line a piece of 1 MiB also took longer than the wait for a sign of progress.

**Fix.** The lag is judged only from the last piece on, and pieces have 32 KiB. A checkpoint of 3 MB on a line of 4 Mbit/s now crosses it once.
A transfer whose connection breaks still begins again.

**Test.** `TestAParentIsKeptWhileItsCheckpointComes`.
