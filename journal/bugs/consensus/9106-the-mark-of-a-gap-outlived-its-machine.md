# The mark of a gap could outlive its machine, and fork a core

**Found** while writing the test for the last guard of entry 5001. No run on processes has shown it.

A recovering core takes votes as decided if they lead to a mark in a promise that it holds. If that promise's sender has since lost its disk, or was replaced, a leader may have moved those slots to a new branch without its word.
The core would then cut the block in the old branch, and the others in the new.

**Cause.** There are two kinds of mark: the end of a log with a hole, and the end of a gap. Only the first had to be of the sender's current machine and latest run.

**Fix.** `nearestMark` drops such promises before it looks for either kind. It costs nothing: a core that runs sends a new promise.

**Tests.** `TestThePromiseOfAReplacedMachineProvesNoVote` and `TestThePromiseOfAnEarlierRunProvesNoVote` now stage both kinds. Without the fix both fork a core by a gap's mark.
