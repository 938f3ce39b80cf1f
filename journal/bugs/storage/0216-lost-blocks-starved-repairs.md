# Lost blocks starved repairs

**Found by** an independent tester of this round's fixes. With 256 blocks known that no core had, a later flipped bit on one core was never repaired, although its peers had the block.

**Cause.** The set of blocks under repair took no more once it was full, and lost blocks leave it only at a trim.

**Fix.** A new block takes the place of any other, and is asked for at once. The latest to be met gets half of the later requests.

**Test.** `TestBlocksThatNoCoreHasKeepNoOtherFromItsRepair`.
