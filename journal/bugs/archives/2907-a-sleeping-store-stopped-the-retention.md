# A store that had to wake up stopped the retention

An independent test of the archive's fixes, by a model, gave two archives stores that need 4.5 s for the first request after a rest. No single run moved the retention again.

**Cause.** Since [2902](2902-a-single-run-beside-a-hung-store.md) a run passed over a store that took 4 s for its first request.

**Fix.** That limit is undone, since a full disk is worse than a slow run. A second try, or an earlier one, would only have moved the limit. The looks still run at once, and the run
now leaves them behind after a look's lifetime, even on a mount that hangs.

**What stays open.** Nothing tells a hung store from a sleeping one, so a single run beside one takes 30 s again. Test, expected to fail: `TestASingleRunDoesNotWaitForAnotherArchivesHungStore`.

**Test.** `TestASingleRunLooksAtAStoreThatMustFirstWakeUp`.
