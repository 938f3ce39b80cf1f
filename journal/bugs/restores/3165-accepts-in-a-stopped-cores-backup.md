# A stopped core's accepts do not prove that its backup is current

**Found** by an independent test of the operator's tools, by a model (entry [3162](3162-three-faults-of-backup-export-and-restore.md)).
`backup --cores` passed a stopped leader that had its own undecided command in place of an acknowledged one.

**Cause.** The check held the serving cores' last index against the folder's end, accepts included.

**Fix.** Only stored blocks pass unasked. If it takes accepts to reach that index, `backup` asks.

**Cost.** It also asks at a core that stopped with an open block, while the others serve and have committed nothing since.
That folder may be sound, which is why this is a question and no refusal. A serving core can be backed up instead.
To compare the commands themselves would spare the question, but takes the right to read, and any credentials may back up.

**Test:** `TestAStoppedCoresBackupPassesNoOverruledCommandForACommittedOne`.

**Still open:** the check misses a later snapshot, and `export` prints a backup's accepts without a word.
The test's second half, on `export`, is still expected to fail.
