# A backup named commands that its restore trimmed

**Found by** an independent tester of backups, by reading, and confirmed by the test. A core had stored the decision of a trim, and stopped before it made it. `backup` and `verify` said that the copy began at index 1. The restored core made the trim at once.
The copy of a running core can be the same, if the trim comes just as it begins.

**Cause.** The report went by the meta file alone, and a start also goes by the log's facts.

**Fix.** It names the first command that is left after the trims which the log has decided. The warning about a snapshot that the log no longer follows goes by that too.

**Test.** `TestABackupNamesNoCommandThatItsRestoreTrims`.

**Cost.** None.
