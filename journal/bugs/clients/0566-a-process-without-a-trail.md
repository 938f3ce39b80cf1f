# A process without a trail, after one with a trail

**Found by** an independent tester of [560](0560-one-rule-for-a-resume.md), whose rule had this gap.

**How it showed.** An application was rolled back to an earlier release and forward again. A refusal that the old build had not stored was acknowledged with an earlier command's index, and the next command was committed twice.

**Cause.** The successor assumed the worst only of an id that had no trail at all. Commits without a `Sender` left the first process's trail in place, and it passed for theirs.

**Fix.** The cores now answer for such a process, and the client no longer does. Its note claims timeouts and refusals up to the last number that it sent. An id that never had a trail needs no such notes:
the table adds the claim at the end of the block in which a successor takes over. That also covers attempts that are ordered between the successor's two probes, which its own claim had missed if it died then.

**A wrong first try.** Keeping every such note put one in the block for each caller of the JSON API, in a piece of its own. `TestNotesLeaveABatchsCommandsInOnePiece` caught it.

**Cost.** Those notes, for an id that is used both with and without a `Sender`. A successor there ends at an uncounted timeout, as docs/api.md had said.

**Tests.** `TestAPredecessorWithoutATrailIsNotTakenForTheOneBeforeIt`, `TestALateAttemptWithoutATrailIsNotTakenForItsSuccessors`, and `TestAnApplicationThatCrashesSubmitsEachCommandOnce`, which found it at seed 6.
