# Other people's files (K108)

**Found by** independent testers of disks and of the operator's tools. A start and `backup` deleted any `*.snapshot` file, and `2027-01-07.log` stopped a start.

**Cause.** Names were matched by their suffix, or by any three numbers. Plain `*.snapshot` had been mended already, but `*.snapshot.tmp`, `*.unsynced` and `007.patch` had the same mistake, and `backup` removed well-named snapshots that it found in its target.

**Fix.** A name is the log's only if it formats back to itself. A copy removes only the snapshots that it has made.

**Test.** `TestOthersFilesAreLeftAlone`.
