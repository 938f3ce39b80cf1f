# Replaced snapshots wait for archives

An independent test of the archive, by a model, found that a registered archive missed a snapshot which was replaced before a
writer looked (L7). With six in quick succession, even a follower missed two. A restore to such a moment lacked its snapshot.

**Cause.** The cores removed the bytes of a snapshot as soon as no line named it, and nothing recalled that it had existed.

**Fix.** From format 6 on, the facts list a snapshot that is pushed out of its line, until every registered archive has noted a
copy or is released. Cores keep those bytes, and writers copy them like any others. A withdrawn or retired snapshot is not held,
since an operator wants that gone.

Holding them without a limit was not chosen. An application that publishes 1 GB a minute beside a nightly writer would stop all
commits, for data that the archived commands can make again. So a core gives them at most half of its spare room, newest first,
and the list has at most 256. A refilled core does not fetch them. Beyond that, a restore still says what it lacks.

**Cost.** That room, and one motion for each round in which a writer finds replaced snapshots.

**Tests.** `TestARegisteredArchiveGetsASnapshotThatIsReplacedWhileNoWriterRuns`. `TestSnapshotsStopWaitingForAnArchive` guards the limits.
