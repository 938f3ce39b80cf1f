# A block that no core has stopped every refill

**Found by** an independent tester, and left open in [619](../restores/0619-two-bugs-that-stay-open.md). A replaced core got as far as the lost block, and never voted. A core that had been away stopped there too.

**Cause.** A parent's feed failed at that block, and offered a checkpoint only past a trim. The client table cannot be replayed across a lost block.

**Fix.** Once the other cores have said that they lack the block too, the parent sends a checkpoint after it, and makes one if there is none. The core *leaps*: it keeps its log, takes that checkpoint
as its base, and fetches the blocks between as patches. An emptied core votes once it has all that another has. The message is the one that follows a trim, with the lost block as its oldest,
so a core of the last release waits as it did. No leap is offered while a core has the block's slots in memory, or a majority has yet to cut it: both can still bring it back.

**Wrong guesses.** Taking the checkpoint as after a trim drops the log, so the blocks before the loss are on one disk fewer until each has come again as a file of its own.
A leap as soon as no log has the block loses a command that the slots in memory rebuild.

**Cost.** The blocks between the loss and the checkpoint, up to about two segments, come one by one. Until a trim or a retention passes that checkpoint, the core reads its log up to there at each start
before it counts as level, and if its log does not begin at index 1, a core that is refilled from it fetches all before the checkpoint as patches.
Its log also seems to begin at that checkpoint's time, so a core with `--retain-age` that was away for longer than that takes another's checkpoint, or waits until this one is old enough.

**Tests.** `TestABlockThatNoCoreHasStopsNoRefill`, `TestACoreKeepsItsLogWhenItPassesABlockThatNoCoreHas`, `TestARefillRebuildsALostBlockFromSlotsInMemory`, `TestALeapKeepsTheBlocksBeforeItWhereverThePowerFails`.
