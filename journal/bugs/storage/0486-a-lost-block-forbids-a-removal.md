# A lost block forbade a removal

**Found by** an independent tester of this round's fixes. With one block that no core could send, `cores remove` said to try again when a core had caught up, which it never did.

**Cause.** [An earlier fix](../snapshots-and-trims/0217-a-trim-that-landed-in-damage.md) made a core with any damage count as not having the whole log. That included blocks that nobody has.

**Fix.** A core with damage asks all others, a leaving one too, whether they lack each such block (`core/lacks.go`). Those that all lack no longer count, for a removal, a learner's promotion or the end of a refill.
A core that has been silent for 10 s is left out while a sure majority is heard, or a dead core could never be removed. If it returns, all are asked again.

The same tester read that a core asked four times a second for a block that its peers had trimmed, and got their whole checkpoints each time. It now leaves those out.

**Cost.** A core that is down for over 10 s can be removed although it has the last good copy of a block. That copy is then only in its folder.

**Tests.** `TestABlockThatNoCoreHasForbidsNoRemoval`, `TestACoreWithTheLastCopyOfABlockIsRemovedOnlyOnceItIsLongSilent`, `TestARefillVotesThoughNoCoreHasABlockBeforeItsCheckpoint` and `TestNoCoreIsAskedForABlockThatItHasTrimmed`.
