# `verify` ignored `cores` and `credentials` in its configuration

**Found** by a tester. A file with `archive`, `credentials` and `cores` passed an archive that was put back, or of another cluster. The same three flags failed it.

**Cause.** Both were taken only from the command line, so that a core's own file would not apply to an archive.

**Fix.** They also count from the file that names the archive. **Test:** `TestAFileThatNamesAnArchiveAlsoNamesItsCluster`.
