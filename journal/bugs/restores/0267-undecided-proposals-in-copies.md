# After a rollback, readers were told to undo too little (K10)

**Found by** a review of the release. A tester of agreement found a second form, with the proposal on the one disk that was not put back.

**Cause.** Proposals that the copies held undecided were decided in the old epoch, at indexes where readers had seen other commands.

**Fix.** It was already made: [entry 125](../../decisions/0125-a-position-proves-its-history.md). A new branch begins at the first slot that the disks do not prove decided. Both
reproductions were run again, and end with an `EpochError` that undoes enough.

**Tests.** `TestCopiesThatHoldUndecidedProposalsAreAnotherHistoryFromThere`, `TestABranchBeginsAtTheFirstSlotThatTheDisksDoNotProve`.
