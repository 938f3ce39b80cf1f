# Ready without the snapshot (K103)

Independent testers of replicas and of backups found cores `ready` that had an old snapshot, or none, and a log that began long after it. Backups
of them were of no use, and their readers were told that there is no snapshot.

A core waited for its snapshots once, at its start, and any failed fetch ended the wait. Now it is also not ready whenever its log goes on only from
snapshots that it lacks, and a replaced or rebooted one until it has them all. A core with an unproven disk says nothing of snapshots until it has learned
back the facts; it used to say "none" while it knew of none.

A core that merely lacks the newest, and has the one before and the log after that, stays ready. Otherwise every publish would make the far cores unready.

Tests: `TestACoreIsNotReadyWhileItsLogGoesOnFromASnapshotThatItLacks`, `TestALostDiskCountsAgainOnlyWithItsSnapshots`, `TestARecoveringCoreDoesNotSayThatThereIsNoSnapshot`.
