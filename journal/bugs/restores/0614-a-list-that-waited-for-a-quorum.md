# An ousted core kept an empty core out after a blackout

**Found by** an independent tester of the fix in [entry 542](0542-leftovers-drew-an-empty-core-in.md).

**How it showed.** After a blackout, a founder with a new disk heard an ousted core first, and took its list, which lacked another founder. Nothing committed.

**Cause.** Cores told the founders' list only while they had a quorum, and after a blackout they have none until the empty core has joined.

**Fix.** Every founded core tells it.

**Test.** `TestAnEmptyCoreIsToldTheFoundersListByCoresThatWaitForIt`.
