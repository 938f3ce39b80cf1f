# A stranded core served for a moment

**Found by** one failure of `TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader` on a busy machine: the core answered a read.

**Cause,** by reading. It counted as stranded only by the cores in reach, and a stall can leave none in reach.

**Fix.** With none in reach it goes by their last statuses.

**Test.** `TestAStrandedCoreStaysSoWhileItHearsNobody`.
