# A disk that returned after a rollback was spliced into the new history (K110)

**Found by** an independent tester of agreement.

**How it showed.** Cores served different commands at one index for good, or the healthy ones exited.

**Cause.** Agreement told histories apart by their epochs, and a rollback makes only a branch. A later change had the returning core stop once it heard the
others. But they still believed it until then, and for ever if it could not hear them: its ballot, its decisions, its blocks, its trims and its list of cores. And a log that
ended before the newest fork, in a branch that had been left, did not stop at all.

**Fix.** One rule, `Branch.Replaces`, now also compares the branches of the last command. `paxos/lineage.go` applies it to statuses, lists of cores, blocks and checkpoints, against the core's
own branch and every peer's. A block for a repair must pass it too. A core stops at a block that does not go on from its log, which covers forks that no header recalls.

Gossip had a rule of its own, which looked at the newest fork alone. So after a rollback and one more blackout, a receiver took an undone block from a neighbor. It now uses the same rule.

**Cost.** A status has one more number, and a list of cores has its sender's last header.

**Tests.** `TestALogThatWasUndoneTeachesNothingAndStopsItsCore`, `TestACoreFromBeforeTheForkTakesOnlyTheClustersBlocks`, `TestACoreStopsAtABlockThatDoesNotGoOnFromItsLog`,
`TestAnUndoneBlockIsRefusedAlsoAfterALaterBlackout`.
