# Grants before any table

**Found by** an independent tester of applications, by reading. A receiver whose lease credentials may not publish served leases before any table was published, so no line kept a trim from taking its grants.

**Cause.** Only a service that publishes saw to it that the line exists.

**Fix.** One that may not publish looks for a snapshot first, and tries again until there is one.

**Cost.** It answers `unavailable` until then, and for up to 16 s more. Receivers of which none may publish need a table from `tidewater publish`.

**Test.** `TestALeaseServiceThatMayNotPublishGrantsNothingBeforeATableIsPublished`.
