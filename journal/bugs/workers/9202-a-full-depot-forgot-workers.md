# A full depot forgot workers

**Found** by a tester. A depot had its 128 workers. One more read at a standby, and reported at home. `await --declared` said yes after it had hung.

**Cause.** The depot answered those reports and noted nothing, so the standby let its stray go. Reading the code showed two more faults. A 129th worker at the depot itself was dropped
5 s after its last call. And the status had it among the subscriptions without a name, for which no retention waits.

**Fix.** Such a worker is queued. Its depot keeps it, also in the data folder, says `crowded` for its name, and has it declared once there is room. The status shows all of them as `*`, since a report's
size is bounded, and a retention waits for that. It is `undeclared` meanwhile, so [it stays a stray](9200-a-cut-off-depot-ended-a-stray.md).
The queue holds 1,024. A node that has filled it is `crowded` for every name until it restarts with room.

**Weighed.** To refuse the 129th would be simpler, but reading never waits for the roster. The roster's bound is a frozen rule.

**What failed.** At first an answer to `await` listed the queued workers too, which could outgrow its frame.

**Left.** A depot without a data folder forgets its queue when it restarts. Workers that still run come back with their next call.

**Tests.** `TestAWorkerAtAStandbyCountsThoughItsDepotHasNoRoom`, `TestAWorkerThatFoundNoRoomIsMissedAfterItHasEnded`, `TestARetentionWaitsForAWorkerThatFoundNoRoom`, `TestANodeThatHasLostCountOfItsWorkersSpeaksForNoName`.
