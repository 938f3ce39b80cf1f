# No subscription is expected after a depot's 128th name (K124)

**Found by** an independent tester of access and alerts.

**How it showed.** After 128 names had been used and retired on a depot, a new application there was never missed.

**Cause.** Retired names stayed in the roster for ever, and counted against its limit.

**Fix.** At the limit a retired name makes way. Its generation is forgotten with it, so a motion from before its retirement could expect it again, which one more `retire` undoes.

**Test.** `TestRetiredSubscriptionsMakeWayForNewOnes`.
