# A snapshot behind a trim (K3)

Independent testers raced a trim with a first publish, and both were granted. They also had two states acknowledged at one index, and a snapshot taken
by the one core that still had its next command. Each core had judged by itself.

Snapshots, trims and the reach of retention are now decided in the log, which had closed all three before this round. One way was left: the trims of v0.2.0 are not
in the log, so after an upgrade the core that had trimmed least still took such a snapshot. Now each core puts the start of its log on record, and none takes
a snapshot before a majority has.

Tests: `TestATrimAndAFirstSnapshotAreNeverBothGranted`, `TestOneOfTwoStatesAtAnIndexWinsAndTheLoserIsTold`, `TestNoSnapshotIsTakenBehindTheTrimsOfAnEarlierRelease`.
