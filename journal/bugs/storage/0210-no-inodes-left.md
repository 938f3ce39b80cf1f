# No inodes left (K145)

**Found by** an independent tester who staged other systems' failures. With 3 GB free and no inodes, status was clean, and a majority of cores exited at their next segment.

**Cause and fix.** Free space was counted in blocks only. With fewer than 32 inodes left it now counts as none, so submits are refused and status warns.

**Test.** `TestDiskWithoutInodesIsFull`.
