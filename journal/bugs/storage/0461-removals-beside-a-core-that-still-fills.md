# Removals beside a core that still fetches blocks

**Found by** a tester of the fix of journal 212. A core was down during a trim past damage. It returned, took a checkpoint, and counted as level without the blocks before that. Removing the others lost those commands.

**Cause.** At first only a missing snapshot kept a core from being level. A first fix added missing blocks, and still lost them in 4 of 20 runs: the core's housekeeping worked that out
every 250 ms, so statuses told of the checkpoint before they told of the lack. A snapshot that a returning core had just learned of had the same gap.

**Fix.** The machine works out what it lacks in the step in which it applies a checkpoint or a decision (`paxos/stock.go`).

A status now also says whether it is a snapshot that is lacking. Before, a damaged block on every voter passed for a snapshot that no voter has, and a learner was promoted without it.

**Cost.** One byte in a status.

**Tests.** `TestRemovalsWaitForTheBlocksBeforeAReturnedCoresCheckpoint`, `TestTheFirstStatusAfterACheckpointTellsOfTheBlocksBeforeIt`, `TestNoStatusTellsOfAPublishAndNotThatTheSnapshotIsOwed` and `TestALearnerWaitsForWhatTheVotersCanGiveIt`.
