# A core outlived failed syncs

**Found** by an independent test of the cores, by a model. With every sync of `meta` failing, a core ran on, could not trim, and
status said that all was well. So it did for snapshots.

**Cause.** Each writer had to end the log by itself, and trims and snapshots did not.

**Fix.** The log's file system notes a fault in any sync, and the next `Append` ends the log.
**Test:** `TestAFailedSyncOfAnyFileEndsTheLog`. **Cost:** a failed sync of a snapshot now stops its core.
