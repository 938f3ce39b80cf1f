# A refill that a retention overtook

**Found by** a tester of the fixes for K101 and K106, which caused it.

**How it showed.** Two cores kept 30 s of the stream, and the third an hour. That one was replaced. In 2 refills of 5 the others deleted their oldest segment before it had all of that, and it then waited for good.
In a second form, a core that was stopped while it fetched the blocks before its checkpoint waited for ones that the others had since deleted.

**Cause.** A core gave up no command beyond its own retention for a checkpoint, also if it had copied that command a moment ago.

**Fix.** The voter record says whether all in the log was copied in a refill. Such copies last as long as their originals (`MayDropCopies`): the core gives them up if no other has the next block,
and the log of each core that it copied from begins where that core's retention has it begin. The record names those cores too. In the second form it trims its log to where the others' begin.

**Rejected.** Letting any log that is not whole take a checkpoint: a damaged one may hold years that no other has. Letting any refill do so: if the only core that kept all dies midway, the copies are the last.

**Cost.** Two bytes in the voter record during a refill. A core still waits, and says why, if a core that it copied from has lost its disk, or has been down since before this one restarted, and no other has the next block.

**Tests.** `TestARefillThatARetentionOvertakesGoesOn`, `TestARefillDropsOnlyCopiesWhoseOriginalsARetentionDeleted` and `TestARefillGoesOnWhenARetentionTakesTheBlocksBeforeItsCheckpoint`.
