# One core's retention refused a publish

**Found by** an independent tester of the operator's tools. One core had `--retain-past-snapshot`. A publish was refused as trimmed, although the other two served the next command.

**Cause.** A publish was judged by `ReleasedBefore`, which is how far any one core may have deleted.

**Fix.** The core that takes such a snapshot asks whether a majority has the next command and will keep it: each has no retention, or the snapshot's line holds that back already.
If so the motion says `kept`, and only an operator's trim refuses it. Stored motions lack the field, so their verdicts stand.

**Cost.** A new field in a motion, a new request between cores, and up to three rounds of it for such a publish.

**What stays.** If the line is retired between the answers and the decision, a retention may take the next command. Status then warns that no depot can start.

**Tests.** `TestASnapshotIsTakenIfAMajorityKeepsTheLogAfterIt`, and a case of `TestMotionsAboutSnapshots`.
