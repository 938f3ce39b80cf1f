# No lone witness

**Found by** the simulator (seed 98), and on real processes by an independent test of the cores, by a model (H2). Under random tuning, two of three cores ran and committed nothing.

**Cause.** Only the tuned policy knew that a core must not be set aside beside a single witness. Agreement took any policy's word.

**Fix.** `wantedLists` demands `MinWitnesses`. A motion of a former leader can still take effect late, but only with the price that setting aside always has: all witnesses, at least two, must die at once.

**Tests.** `TestNoPolicyMakesCommitsHangOnOneWitness`, and a rule in the simulator for every list. The restore scene again stops cores at the first commit (C2). The scene of a region's power cut no longer
waits for one of three cores to be set aside. It requires instead that they go on when any other dies.

**Seed 249 (H3) was the test's mistake.** The core whose batches never came had been removed after the wait began: the last list has no seat for it, and the leader no longer talks to it.
The wait again fails after 20 s (C3), for every core that has a seat. It now ends the scene, since waiting before the cores are stopped had hidden H2. That the removed core never heard of it is H11.

**A planted defect went out of sight.** With no core of three set aside, the seeds had not met "a core comes back in one step" after five minutes. `TestNoCommitIsLostIfTheWitnessesMissACoresReturn`
stages it on five cores, and shows it in 6 of its 32 runs.
