# A removal took the only core that had some commands

**Found by** a reading of the rule for removals, and then shown on real processes in both forms.

**How it showed.** `cores remove` succeeded on a running core of three, and index 1 was gone. In one run only that core had no retention. In the other the two others had a damaged block that nobody had read.

**Cause.** A removal asked that a majority of the rest know of no lack. A shorter log is no lack, and damage shows only when it is read.

**Fix.** A request is refused if the core has commands that no level core which stays has, and that neither a trim nor its own retention has passed. That is the rule by which a core may give up its log for a checkpoint.
Once a removal is in the list, the other cores read their logs and snapshots, and are not level until they have mended what they found. The leader counts only statuses that know of the removal.
Neither holds for a core that has been silent for 10 s, so a dead core can always be replaced. Earlier tries had failed at that.

**Cost.** Removing a running core takes a read of all that the others store, with half of each disk's time. If that takes over 20 s, the command says so and must be repeated. A dead core's last copies are still only in its folder.
Cores of an earlier version do not read.

**Tests.** `TestNoRunningCoreLeavesWithCommandsThatOnlyItKeeps`, `TestARemovalWaitsForRereadsUnlessTheCoreIsDead`, `TestDamageThatNobodyHasReadIsMendedBeforeTheLastGoodCopyLeaves`, `TestUnreadDamageOnEveryCoreHoldsUpNoRemoval`.
