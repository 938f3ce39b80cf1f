# Full disks, slow loaders and thin lines (K33, K34, K37)

Independent reviewers of v0.2.0 found these, and they were fixed before this round. The scripts of the first two had stopped working, since their replica has no name, and were run with one.

| bug | now | test |
| --- | --- | --- |
| K33: a full disk locked out the publisher that would free it | Commands were taken again after 4 s | `TestAPublisherThatReturnsFreesAFullDisk` |
| K34: a slow loader chased the trims | It was live after one load | `TestASlowLoaderOutlastsTheTrimsThatPassIt` |
| K37: publishing never ended on a thin uplink | It gets through at the first try | `TestASnapshotGetsThroughAThinUplinkAtTheFirstTry` |
| K37: it failed on Windows, where an open file cannot be removed | The file goes when it is closed. This was not run on Windows | `TestAScratchFileWorksAndGoesAlsoWhereAnOpenFileCannotBeRemoved` |
| K37: a replaced core stayed with a slow peer | None of 30 replacements took 2 s | `TestAFetchFindsTheFastPeer` |
