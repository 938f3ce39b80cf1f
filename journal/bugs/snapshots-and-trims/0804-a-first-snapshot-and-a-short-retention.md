# One short retention has a line's first snapshot refused (open)

**Found by** an independent tester of the fix in [622](0622-one-cores-retention-refused-a-publish.md).

**Cause.** Once any core's retention has released an index, every core with a retention may delete it at any moment, until a line holds it. So only a core without one can promise to keep the log after a first snapshot.

**Why it stays.** Two fixes were thought through, and neither was built. To go by what the log holds lets a retention take the next command before the decision, and then an acknowledged snapshot is of no use (K3).
A promise that holds the retention back must end some time, and a core that is cut off learns of the decision later than that. Either turns a refusal, which costs a second publish, into a rare wrong answer.

**Test.** `TestALinesFirstSnapshotIsTakenIfLongRetentionsKeepTheLogAfterIt`, marked as a known bug.
