# A writer reported a block that readers of the archive did not get

`TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored/after_a_restore` failed once on a starved machine:
"the cluster was told of block 8, which the archive lacks". [7003](7003-the-first-whole-run-with-groups.md) guessed that the retention
had deleted the block between its copy and the report. That was wrong: the store had it.

## Cause

1. After a restore at block 100, the writer copies the log into the new epoch's folder, from block 1 on.
2. Meanwhile the retention cuts the earlier epoch at block 98, as it may.
3. The writer reports how far its own epoch has come.
4. The test looked that block up as a reader would. A reader gets the earlier epoch for as long as that reaches further, so it got blocks 99 and 100.

A store that holds the second run back for 2.5 or 9 s of virtual time showed it in each run. Holding back only the end, in one epoch, never did:
the snapshot that cannot be stored keeps the retention from cutting there.

## The product is right

The report was true of the store. From format 6 on a report licenses nothing, and the writer's answer goes by the runs of the log's own epoch.
What readers missed for those seconds was older than the archive's retention.

## The check

| option | outcome |
|---|---|
| Excuse a block before the readers' first | A false report of such a block would pass |
| **Look in the runs of the epoch that the report names** | A run of an earlier epoch no longer passes for it, as it did before. The archive must still open for a reader |

`TestASlowWriterReportsWhatARestoredEpochHasWhileTheEarlierOneIsCut` forces the order, and fails under the old check. Under the new one it fails if the
writer is made to report the log's last block in place of its own.
