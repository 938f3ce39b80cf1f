# Files that were put back over a restore mixed two histories

**Found by** an independent tester who checked a record of clients' requests.

**How it showed.** An operator regretted a restore, and moved the old files back into the data folders. The old `meta` replaced the new, and the restored segments stayed. The cores served the restored commands under the old epoch, and no reader was told.

**Cause.** Nothing tied a segment to its `meta`.

**Fix.** A segment's opening has the log's id. A start, `verify`, `backup` and `restore` refuse a folder whose last segment has another id, or in which two segments have one number.
Earlier segments may have come with a backup, so their ids prove nothing, and reading them all would make a start as slow as the log is long. The guide now says how to take a restore back.

**Cost.** 13 bytes a segment, which the release before cannot read. A restored folder that has lost all its own segments is refused, and must be emptied.

**What remains.** A last segment that an earlier release wrote has no id, so there only the numbers tell.

**Test.** `TestFilesThatArePutBackOverARestoreAreRefused`.
