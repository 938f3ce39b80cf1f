# A core that missed a blackout or `finalize` votes only when it is level

**Open. Found by** a tester, on real processes: commits waited 42 s for such a core's backlog. Nothing was lost. No fix was tried.

**Cause.** `mayPass` goes by the core's own last block, for both the branch and the format.

- **A blackout.** A gap's record names one branch, and a later branch within the gap makes the core give up what it has parked. To pass a fork it would have to know that its own last blocks were not replaced, and record two branches.
- **`finalize`.** Its log is of format 6, which has no record for a gap. The leader's word might do, but statuses do not tell the format, and the folder would have to say format 7 before its blocks do.

**Test.** `TestALateCoreThatMissedFinalizeVotesAtOnce` is marked. The blackout has no test of its own.
