# Backups that passed, and were not whole

All three were **found** by independent tests of the operator's tools, by models.

**Two backups into one folder** both exited 0, and a restore had 15 of 20 commands. Or one failed, and deleted the other's
manifest. The check for emptiness claimed nothing. A backup now writes and deletes only once it has created the archive's id,
and read back its own. Test: `TestABackupLeavesAFolderToAnotherThatWasFirst`.

**The backup of a stopped core that had missed a restore** passed while the undone history was the longer. Only indexes were
compared with the running cores. Epochs now come first. Test: `TestBackupOfACoreThatMissedARestoreFails`.

**`export` of part of a backup** exited 0 (W26), since it never read the note. It now fails after the commands that are there.
Test: `TestExportOfAnUnfinishedBackupFails`.
