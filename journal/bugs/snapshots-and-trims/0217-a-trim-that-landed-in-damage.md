# A trim that landed in damage

**Found by** an independent tester of this round's fixes. While a replaced core fetched the blocks before its checkpoint, a trim went to an index among them. The core never made the trim, and never voted.

**Cause.** A trim needs the block at its index. A run of damage is mended from its start, which the peers had now trimmed.

**Fix.** A core with damage also asks for the first block of each peer's log. And while it has damage, it does not count as having the whole log when cores are removed.

**Test.** `TestTrimThatLandsInOneCoresDamageIsMade`.
