# Patches that are deleted under a core

**Found by** an independent tester of the fixes. All files of a running core were deleted, on one core at a time, with a clean status between. In a second such round, 50 acknowledged commands ended on no core.

**Cause.** The first mending had left each fetched block in a patch, which was then the folder's only copy. `CheckFiles` compared only the meta file and the segments, so it never missed a patch.

**Fix.** The log remembers the patches that it has listed, and hands each run of missing ones to the repair. The test is in `internal/store/vanished_test.go`.

**Still open,** from the same tester, and with no test in CI:

- Deleted snapshots are not missed, since the shelf answers from memory. `CheckFiles` has the listing, and could report them.
- The mending of a deleted segment stops at an earlier patch, because a repair goes on only while the very next block is damaged.
- A start builds its segments from the listing, so one that was deleted while the core was stopped is not missed until the scrub reaches it.
