# A removal loses a snapshot, or stops the commits

**Found by** two independent testers, of the core and of the operator's tools, in code that was never released.

**How it showed.** A core of three had just returned, and was still fetching a snapshot. The other two were removed at once, and no core had the snapshot, whose log was trimmed. Likewise a removal
beside a core that was catching up stopped all commits for the 17 s that this took.

**Cause.** A removal asked only that a majority of those who stay be sure and in touch. A core is sure at once after a plain restart, however much it lacks.

**Fix.** They must also be level: within the leader's memory of the log, and with every snapshot. The request is refused until then, and the leader waits with the step of one that was granted already.

**Cost.** While a snapshot is on no running core, none can be removed until that is withdrawn.

**Test.** `TestNoCoreLeavesUntilAMajorityOfTheRestIsLevel`.
