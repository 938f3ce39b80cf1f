# A backup lacked the log after a snapshot, and only warned

**Found by** an independent tester of the fix in [622](0622-one-cores-retention-refused-a-publish.md), which made the bug. A core with a short retention had deleted commands before a snapshot that needs them was published.
Its backup exited 0, and no depot could start after a restore. Its status said that no depot could start now, which was false.

**Cause.** A folder does not show whether such a gap was chosen. `backup` took every one before `ReleasedBefore` for chosen.

**Fix.** A running core knows. While another running core has those commands, it gives no proof, so `backup` fails, and its status says to back up another.

**Wrong guess.** To go by `TrimmedBefore` alone. A cluster with `--retain-past-snapshot` would then have no backups, nor one whose keepers of that log are down, which is when one is most wanted.

**Cost.** That core has no backup until there is a newer snapshot. The backup of a stopped core still only warns.

**Test.** `TestNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt`.
