# What a restore cannot know of leases

**Found by** an independent tester of applications: see [entry 401](0401-lease-time-after-a-restore.md), whose fix told only replicas.

**Cause.** `SubscribeUpdates` is the Go call for applications that act on time. After a restore that lost only idle blocks, it yielded a lower lease time, and then commands, with no error.

**Fix.** The replica's check has moved into `SubscribeUpdates`, which replicas read from. `tail` shows no idle time, so it now reads batches, and goes on as before.

**Cost.** Such a subscription may end with an `EpochError` that undoes no command, also in a program that never reads lease time.

**Why the lease still comes back.** Take a backup with a lease that has an hour left, and two restores of it.

| after the backup | the founders must |
| --- | --- |
| The stream idles for two hours, and readers see the lease expire | Move lease time past its end, or it is revived |
| The stream runs for two hours, and the holder renews until the last moment | Not do so, or another gets the name while that holder is within its term |

The founders have the same bytes and the same wall clocks in both, so every rule fails in one. With wrong clocks, a restore at once looks the same too.
Going on from the backup fails in the first, where nobody else was granted the name. Copies that are put back pass for a blackout, and have the same two cases.

**Weighed, and left.**

- Receivers hold signed idle blocks, which prove the first case. But a founding cannot wait for receivers, and lease time cannot leap once a command has come.
- An error for every position from before a restore would tell all readers. It would also end those that lost nothing and never saw an idle update, which is most.

**Still so.** A subscription that begins after the restore, or runs over gRPC or JSON, gets no error, and may not even see a new epoch, as a second tester showed. Nor does one that leaps by a snapshot over the early commands.

**Tests.** `TestARestoreTakesNoLeaseTimeFromASubscriptionUnnoticed`; and for what is open, `TestARestoreRevivesNoExpiredLease`.
