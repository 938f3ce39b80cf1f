# Hold under strain

K36, found by an independent check of the release. `Hold` gave up at one refusal, left a lease behind when cancelled in a stall, never ran with slow verdicts, lost its lease to a slow snapshot, and made many commands when many waited.

**Cause.** It had one renewal under way at a time, no way to withdraw a request, and no line.

**Fix.** Renewals overlap and are retried, a stand-in renews during a snapshot, requests can be withdrawn, and callers wait in line.

**Test.** `TestHoldRidesOutRefusals`, `TestHoldCancelledInAStallLeavesNoLease`, `TestHoldWithSlowVerdicts`, `TestHoldGoesOnThroughASlowSnapshot`, `TestWaitersAreServedInOrderForThreeCommandsEach`, `TestWaitingOnManyNamesTakesOneLookForEachChange`.
