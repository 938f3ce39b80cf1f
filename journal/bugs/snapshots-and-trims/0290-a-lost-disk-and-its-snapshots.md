# A lost disk and its snapshots (K109)

An independent tester of snapshots lost an acknowledged one in four ways, with never more disks lost at once than the cluster is to survive.

| how it showed | cause | fix |
| --- | --- | --- |
| Cores were replaced one at a time; or an emptied core let the retention pass the snapshot | The emptied core counted itself in the majority that it asked for the newest snapshot | Snapshots are decided in the log, so a recovery learns of them. That was done before this round |
| Two disks were lost in turn | A core voted again before it had the bytes | `paxos` ends a recovery only once the core has the snapshots of the commands that it learned back |
| One wrong address | The core that answered there counted twice | A request names the place and the ticket that it is meant for, and any other core refuses it |
| Found while fixing: a disk is lost while a snapshot travels | Its answer still counted, though it had been refilled before the decision | After the decision, a majority stores that, and then a majority confirms the bytes. Only then is the publisher told |

Three of the tester's scripts passed before the fix, two of them for no good reason: `snapshotIndex` now says what is decided, and not what is on the disk.

A recovery does not wait for a snapshot that every other core says it lacks too, or none would ever vote again. Nor does it wait for those of later
commands, which a thin line might never catch up with.

The first fix waited for all other snapshots, and an independent tester showed that a rebooted core with no room for one then never voted again. So it does not wait
either for one that a majority has without it, which is the usual case.

It costs time without a vote, the length of the fetch, if a core is replaced or rebooted while too few others have a snapshot or can be reached. A publish takes two more round trips.

Tests: `TestALostDiskCountsAgainOnlyWithItsSnapshots`, `TestAWrongAddressMakesNoCoreCountTwiceForASnapshot` and `TestADiskThatIsLostWhileASnapshotTravelsDoesNotCountForIt` fail without it.
`TestNoCoreWaitsForASnapshotThatAllHaveLost`, `TestARebootedCoreVotesWithoutASnapshotThatAMajorityHasAndIsNotReady` and `TestACoreThatFetchesASnapshotAfterABlackoutHoldsUpNoCommit` bound the cost. The simulator's cores wait for their snapshots too.
