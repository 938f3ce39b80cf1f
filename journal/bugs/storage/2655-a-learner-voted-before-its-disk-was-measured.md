# A learner voted before its disk was measured

An independent test of the cores' list, by a model, suspected that a core which catches up counts as having room. Staged, it did: a learner
whose disk became low as it copied the log was made a voter, and a cluster of one core then refused all submits.

**Cause.** The disk is measured every 250 ms, and the learner was level before the next measurement.

**Fix.** A learner says that it still fetches until its disk has been measured after it caught up. That delays its vote by up to 250 ms.

The same staging for a removal beside a returning voter showed no fault.

**Tests.** `TestNoLearnerVotesWhoseDiskFillsAsItCatchesUp`, `TestNoRemovalRestsOnACoreWhoseDiskFillsAsItCatchesUp`.
