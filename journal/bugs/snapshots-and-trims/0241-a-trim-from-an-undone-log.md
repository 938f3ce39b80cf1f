# An undone trim or list of cores was believed (K110, by another way)

**Found by** a tester of the fix for K110.

**How it showed.** Copies were put back after a mistaken `trim` or `cores remove`, and a blackout followed later. When a disk from before returned, the healthy
cores hid commands that were not trimmed, or took its list and stopped committing.

**Cause.** Only the newest fork names its first block. An undone log that ends at the index of an earlier fork looks like one that merely lags.

**Fix.** A core takes no trim and no list from a log of an earlier branch than its own, which has all that stands of that branch. It costs nothing.
An empty core that hears the returning disk before any other can still believe it.

**What stays.** `cores remove` also revokes the core, and a revocation is signed by the authority and belongs to no history. So the returning disk still spreads it,
and that core is out until its credentials are renewed. With three cores, commits stop meanwhile.

**Test.** `TestNoTrimOrListIsTakenFromAnEarlierBranch`.
