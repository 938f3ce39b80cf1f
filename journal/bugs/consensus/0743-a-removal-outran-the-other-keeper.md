# A removal did not wait for the one other core that kept as much

**Found by** an independent tester of the operator's tools, in the fix of [entry 740](0740-a-removal-took-the-last-copy.md).

**How it showed.** Two cores of five kept everything, and one of those had unread damage. The other was removed in 2.5 s, and commands were lost.

**Cause.** The request was granted since the damaged core kept those commands. But the leader's step waited for any level quorum, and the three with short logs had finished reading first.

**Fix.** The step asks the same as the request: a level core that stays must keep what the leaving one does. That also covers a keeper that dies meanwhile.

**Cost.** Such a removal waits until that keeper is back, the log is trimmed, or the leaving core is stopped.

**Test.** `TestARemovalWaitsForTheOnlyOtherCoreThatKeepsAsMuch`.
