# One judge of what subscriptions need

**Found by** an independent test of the cores, by a model. All are gaps in the fixes of L8.

**How it showed.**

- A depot was down, and the core that had its last report restarted. The retention then deleted all that the depot needed.
- `trim` asked nothing, and deleted what a dead worker needed, if that was one of two or read at a core that was down.
- One worker that asked for a trimmed index ended the hold for the others of its name.
- After a restore, nothing was held for a dead depot's name that was newer than the backup.

**Causes.** Another core still had a much older report. Its index was before the trim point, which passed for a subscription that could no
longer be helped. And `trim` had a judge of its own, which knew of neither missing workers nor the names at cores.

**Invariant.** A subscription needs every command, unless its node's latest word shows that all its workers have passed it.

**Fix.** `admin/needs.go` judges for both. A report counts only if the roster recalls no later word. An older one is no lower bound either,
since a worker may have begun anew. No subscription counts as past help: my first version kept that for nodes that speak, and the third find broke it. A depot that
has not reported since a restore holds everything. One that has, and has lost its own list too, does not. `FleetResponse` names the
subscriptions at cores.

A test of this fix, by a model, found that `trim` then asked about a phantom, since a core of v0.4.0 lists the names at cores as receivers'. Those are left out.

**Tests.** `TestNothingGoesForASubscriptionWhosePlaceIsNotKnown`, `TestARetentionWaitsForADepotThatHasNotReportedSinceARestore`.

**Cost.** A subscription that a trim has passed holds the retention until it goes on or is retired, or a disk is tight.
