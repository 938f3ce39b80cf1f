# A release by another

K14, found by an independent check of the release. `Hold` worked on for 19 s after somebody else had released its lease.

**Cause.** It learned of a release only at its next renewal.

**Fix.** It watches its replica's table, and ends the work as soon as that has the release.

**Test.** `TestHoldStopsAtOnceWhenAnotherReleasesItsLease`.
