# `Trim` through the API did not check (L8)

**Found** by a reading of journal 945. A call deleted what a named subscription still needed, where the command line asks.

**Cause.** Only the command line had the check.

**Fix.** The core makes the same survey, and refuses unless the request is `confirmed`. The command line sets that after its own
question. **Test:** `TestACallOfTrimStrandsNobodyUnlessItIsConfirmed`.

**Cost.** An unconfirmed call takes up to 5 s. A program that means to strand readers must set the field, and `trim --yes` of
v0.4.0 cannot, so the admin machine is upgraded first.

**Not changed.** A retention still passes a subscription whose application has no snapshot, and that reader gets a
`TrimmedError`. Nobody is there to ask. To hold the log would let any one of 2,500 depots, dead or hostile, fill the cores'
disks and stop all commits. An application that needs the hold publishes a snapshot.

**Open.** A second reading, by a model, holds that what is left can be fixed. No fix was tried.
Test, expected to fail: `TestARetentionWaitsForANamedSubscriptionWithoutASnapshot`.
