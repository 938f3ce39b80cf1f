# Patches that are deleted under a core

**Found by** an independent tester of the fixes. All files of a running core were deleted, on one core at a time, with a clean status between. In a second such round, 50 acknowledged commands ended on no core.

**Cause.** The first mending had left each fetched block in a patch, which was then the folder's only copy. `CheckFiles` compared only the meta file and the segments, so it never missed a patch.

**Fix.** The log remembers the patches that it has listed, and hands each run of missing ones to the repair. The test is in `internal/store/vanished_test.go`.

The same tester's other finds about deleted files are in [journal 500](0500-deleted-files-that-went-unnoticed.md).
