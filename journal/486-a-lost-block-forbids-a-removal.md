# A lost block forbids a removal

**Open. Found by** an independent tester of this round's fixes. With one block that no core could send, `cores remove` said to try again when a core had caught up, which it never did.

**Cause.** [An earlier fix](217-a-trim-that-landed-in-damage.md) made a core with any damage count as not having the whole log (`keepHouse`). That includes blocks that nobody has.

**Why it stays.** Undoing that lets a removal take the last good copy of a block. The fix must leave out only the blocks that every other core lacks, the leaving one included. There was no time to make and check it.

**Test.** `TestABlockThatNoCoreHasForbidsNoRemoval`, marked as a known bug.
