# Three faults of `backup`, `export` and `restore` that stay

**Found** by an independent test of the operator's tools, by a model. No fix was tried, since there was no time left to test one. Each test is expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| A stopped leader's backup passes `--cores` with a command that only it had accepted, in place of an acknowledged one. `export` prints that. 4 runs of 4 | The check counts undecided accepts, and compares only indexes, so it misses a later snapshot too. `export` reads a backup to its end | `TestAStoppedCoresBackupPassesNoOverruledCommandForACommittedOne` |
| After an orderly stop under load, 18 exports of 30 lacked acknowledged commands, and exited 0 | A stopping core does not store its open block, and `export` is silent about accepts | `TestAnExportAfterAnOrderlyStopHasTheOpenBlockOrFails` |
| `restore --until-index` kept a later `snapshots retire`, in 4 of 112 | The last block is cut only if it has later commands | `TestARestoreToAnIndexUndoesAMotionInTheSameBlock` |

To count only proven blocks would refuse sound backups of cores that stopped with an open block; the commands themselves must be compared.
To cut the last block always would make this release restore a backup otherwise than v0.4.0 does (entry [2985](../leases/2985-restores-by-two-releases.md)).
