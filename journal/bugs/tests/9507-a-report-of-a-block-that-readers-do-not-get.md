# A test took a true report for a false one

`TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored/after_a_restore` failed once on a starved machine: "the cluster was told of block 8, which the archive lacks".
The first guess was that the retention had deleted the block. The store had it.

**Cause.** After a restore the writer copies the log into the new epoch's folder, while the retention cuts the earlier epoch. The check looked the reported block up as a reader
would, and a reader gets the earlier epoch for as long as that reaches further.

**Fix.** It looks in the runs of the epoch that the report names. That is stricter in one way: a run of an earlier epoch no longer passes for it.
`TestASlowWriterReportsWhatARestoredEpochHasWhileTheEarlierOneIsCut` forces the order.
