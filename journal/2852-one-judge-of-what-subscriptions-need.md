# One judge of what subscriptions need

**Found by** an independent test of the cores, by a model. Both are gaps in the fixes of L8.

**How it showed.**

- A depot was down, and the core that had its last report restarted. The retention then deleted all that the depot needed.
- `trim` asked nothing, and deleted what a dead worker needed, if that was one of two or read at a core that was down.

**Causes.** Another core still had a much older report. Its index was before the trim point, which passed for a subscription that could no
longer be helped. And `trim` had a judge of its own, which knew of neither missing workers nor the names at cores.

**Invariant.** A subscription needs every command, unless its node's latest word shows that all its workers have passed it.

**Fix.** `admin/needs.go` judges for both. A report counts only if the roster recalls no later word. An older one is no lower bound either,
since a worker may have begun anew. Only a node that speaks now can show a subscription to be past help. `FleetResponse` names the
subscriptions at cores.

**Test.** `TestNothingGoesForASubscriptionWhosePlaceIsNotKnown`.

**Cost.** A dead depot that a trim has passed holds the retention until it returns or is retired, or a disk is tight.
