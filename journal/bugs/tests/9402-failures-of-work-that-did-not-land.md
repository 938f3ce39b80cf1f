# Failures of work that did not land, and which of them this code shares

A branch with new features never passed CI. These are its failures. The three fixes come from it.

| failure | shared? | now |
|---|---|---|
| The audit found no spool to rot | No. That check came with a spool that outlasts its process. Here the fault asks for no file | |
| A data race between the spool's sync and its close | No. This spool never syncs, and the log closes its file under the lock of its writes | |
| The timed roll saw over 1 s between commits | Yes, once, while the host withheld time | Fixed |
| `TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored` | Yes | Fixed |
| `TestTwoMachinesShareOneRun` | Yes | Fixed |
| `TestAHalfUpgradedClusterOutlastsABlackoutAndABadSector`, under the race detector | The code is the same | See below |

## The roll's recorder stalled itself

It grew slices of 370,000 records under the lock that each acknowledgment takes, and copied each worker's log of hundreds of megabytes. The collector cannot interrupt such a copy, and
stops all else while it waits. The records now have their room from the start, and the logs are scanned line by line. The limits, the load and the faults are unchanged.

## The archive's check was wrong

After a restore, a writer reports how far the new epoch has come. The test looked that block up as a reader would, and a reader gets the earlier epoch while that reaches further.
If the retention had just cut the earlier one, the block seemed missing. The check now looks in the epoch that the report names, so a run of an earlier epoch no longer passes for it either.
`TestASlowWriterReportsWhatARestoredEpochHasWhileTheEarlierOneIsCut` forces the order, and fails under the old check.

## Two machines paused two leaders

Each of the lab's machines asks its own cores who leads, so during an election they differ. The test demanded one paused core. Now each machine records the ballot by which it chose, and
as many cores as ballots must be paused. `TestEveryMachinePicksTheLeaderThatItsCoresReport` holds the choice itself. The nodes were once not up at the agreed start, which is now 8 s ahead and not 3.
No limit on the product has changed.

## The half-upgraded cluster

The core asks the others whether they can refill it, with the 1.5 s of any survey. Without an answer it logs that it waits, and asks again a second later, which is right. The test gives up at that line.
So two handshakes that take 1.5 s would fail it. That is by reading: it passed 8 runs of 8 under the race detector on four busy processors. The test is unchanged.
It failed beside the race detector's runs of every other package, and those now [run apart](../../decisions/9403-what-ci-runs-side-by-side.md).
