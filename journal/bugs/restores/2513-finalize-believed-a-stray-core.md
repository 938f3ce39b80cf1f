# `finalize` believed a core that was formatted by mistake

**Found by** an independent test of [2500](../../decisions/2500-format-6.md), by a model. In an upgraded cluster, one new disk was formatted. `finalize`
then said that format 6 was in force, and did nothing.

**Cause.** That core reports the format in which its own log would begin, and the survey took the highest of any core.
**Fix.** Only cores that vote count.

**Test.** `TestOnlyCoresThatVoteTellTheFormatInForce`.
