# Which test shows which fault of v0.2.0

## Reproductions that give no name

Four reproductions were written before [snapshots had names](../decisions/0123-snapshots-by-name.md). Each was run as it is, and with a name added.

| case | as it is | with a name | kept as |
| --- | --- | --- | --- |
| A slow loader | `replica.Start` refuses a publisher without a name | Live after 7 s and one load | `TestASlowLoaderOutlastsTheTrimsThatPassIt` |
| A full disk | The same | Commands are taken again after 9 s | `TestAPublisherThatReturnsFreesAFullDisk` |
| Another application's snapshot | Passes, since nothing is published | It is published, and the lock stays held | `TestAReplicaLoadsOnlyItsOwnApplicationsSnapshot` |
| An empty snapshot | Passes, since `publish` refuses it | With `--allow-empty`, the replica warns and starts from the log | `TestAReplicaFallsBackFromABrokenSnapshot` |

## Faults without a reproduction

Each test was run against the program of f31d17d, or copied into its tree.

| fault | test | at f31d17d |
| --- | --- | --- |
| A failed sync | `TestWhatAStartFindsAfterAFailedSyncLasts`, with the file system of a2fe9f5 | Fails |
| A grant dated before its request | `TestALeaseAskedForWhileAllCoresPauseLastsItsTime` | Fails in 5 of 9 runs |
| Sniffed requests | `TestRequestsAreRecognizedByARule` | Two of its rows were run: the holder `lease` is granted, and `ada` ignored |
| Renewal by `--count` | `TestRenewalByCountLeavesOutRevokedNames` | Fails |
| `tail` | `TestTailPrintsNoTwoCommandsAlike` | Fails |
| `bench` | `TestBenchLeavesARealClusterAloneUnlessTold` | Fails |
| Alerts | `TestAlertsFireWhenTheyShould` | Fails: the dead cluster raises nothing |
| A depot that missed the upgrade | `TestStatusNamesADepotThatMissedTheUpgrade` | Fails |
| The age of a backup | `TestBackupSaysHowOldItsEndIs` | Fails |
| Withdrawing, and the right to publish | `TestAnOperatorKeepsTheLinesOfSnapshots`, `TestCredentialsWithoutTheRightToPublish` | Fail: the command and the flag do not exist |
| Leases after a jump of clocks | The simulator's rule for lease time | Needs the new clock. [Separate machines](../decisions/0128-checking-the-clock-for-leases.md#separate-machines) showed the fault |
| Trims in the fleet simulator; a stalled reader's error | `TestTrimsAtTheHeadOfAQuietStreamStrandNobody`, `TestTheAPIsTellAStallAndThenGiveUp` | Need the new gossip and flags. [The drill](0141-the-third-independent-check.md#drills) fails there |
