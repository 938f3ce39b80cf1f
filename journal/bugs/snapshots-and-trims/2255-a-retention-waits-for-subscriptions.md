# A retention waits for subscriptions (L8)

**Found** by a reading of entry 945, by a model. A retention deleted commands that a named subscription had not applied, on disks with ample room.

**Cause.** It knew only of snapshots and archives. Entry 1807 had argued that a hold would let one dead depot stop all commits. That is so only if it has no bound.

**Fix.** Before it proposes a step, the leader asks the cores where the roster's subscriptions are, and stops at the slowest.

- One whose place no core knows holds everything. One that is before the trim point already holds nothing.
- A core whose disk is *tight* proposes the step itself, without asking. That is at twice the reserve, or a tenth of the log, so it comes before submits are refused.
- `retire` ends a hold, and so does `--retain-past-snapshot` on every core.

Only the proposer asks, so no format changes. A leader of v0.4.0 does not wait.

**Weighed.** Places in the log would cost 2,500 depots a motion each, again and again. Sparing subscriptions whose application has a snapshot
would need to know that they load it. A warning in place of the note would fail `status --check`, and so stop a rolling restart over one dead depot.

**What has no fix.** A disk is finite. When it is nearly full, either commits stop or the dead depot loses commands that the retention had given up.

**What went wrong.** The first version went by the slowest worker that runs, and so passed a dead one beside it. A name that is short of a worker now holds everything.
And an independent test filled the disk of a core that was refilling, which proposes nothing. So the leader also ends the hold once any core is low.

**Tests.** `TestARetentionWaitsForANamedSubscriptionWithoutASnapshot`, `TestARetentionWaitsForAWorkerThatHasEndedBesideAnother`.

**Cost.** With named subscriptions, each step takes a survey of the fleet, and steps are up to 14 s apart. A name that nobody retires makes the log grow until a disk is tight.
