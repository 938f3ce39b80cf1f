# A `Restore` that ignored its reader's error kept half a state

**Found** by a tester, by reading. A snapshot's reader fails when a newer one replaces it. A loop such as `for decoder.More()` takes that for the end, and returns nil. The replica then stood at the snapshot's index with a part of its state, and answered reads.

**Cause.** The failure was looked at only beside an error. A plain `RestoreFunc` had the same hole.

**Fix.** A function that was given an error and returns nil ends its replica, or its subscription. Nobody can tell what it has kept.

**Tests.** `TestAReplicaEndsIfRestoreIgnoresAnErrorOfItsReader`, `TestASubscriptionEndsIfItsRestoreFuncIgnoresAnError`.
**Cost.** Such a function used to get by if the newer snapshot then loaded. One that returns the error, as the manual asks, still does.
