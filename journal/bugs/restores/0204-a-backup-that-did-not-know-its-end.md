# A backup that did not know its end (K104, K105, K103)

**Found by** independent testers of disks, of replicas and of the operator's tools. `verify` and `restore` exited 0 for a copy that had lost its last segment, or the file that named its snapshot (K104), and for one whose log did not go on from its snapshot (K103). After a trim had overtaken a backup, the restored cluster acknowledged new commands and called them trimmed (K105).

**Cause.** A backup's `meta` said only that it was one, so any short end passed for a torn write. Nothing compared the oldest index with the snapshot or with the end.

**Fix.** `meta` records the last block's header and the snapshot of format 2, if any. The facts at that block name all other snapshots, and the beginning was in `meta` already. A gap after a line's newest snapshot is damage, unless the facts show that an operator made it, or the snapshot is of format 2, which kept no such record; then it is a warning. A copy that a trim overtakes already went on to that trim, but backups of v0.2.0 exist, so `restore` never lets the oldest block pass the first new one. `verify` says that it cannot see a lost end in those.

**Cost.** Three more fields in the `meta` of a backup.

**Tests.** `TestCopyOfABackupThatLacksItsEndIsRefused`, `TestBackupNeedsItsSnapshotAndTheCommandsAfterIt`, `TestRestoreKeepsNewCommandsFromATrimThatOvertookTheBackup` and `TestVerifySaysWhatItCannotCheckInAnOldBackup`.
