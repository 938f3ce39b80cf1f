# A hung core let a trim pass a lost snapshot

**Found by** an independent tester of snapshots and trims ([643](0643-what-the-last-fixes-left.md)). The newest snapshot was lost on all cores, and the one before was damaged on the core that was asked. With one core hung, a trim deleted the log after the only good copy.

**Cause.** A line in which no snapshot was found fell back on the log from its start. Once that was trimmed, the line held nothing. The hung core used up the deadline, so no snapshot was found on any peer.

**Fix.** Of a line's snapshots that the log still follows, the oldest holds trims and retention back even if no core says that it has it.

**Wrong guess.** A deadline for each question. It does not help where the hung core has the only copy, and with this rule a deadline that has run out can only keep more.

**Cost.** If both snapshots of a line are lost for good, a trim past the older needs `--past-snapshot` or a new snapshot.

**Test.** `TestATrimSparesTheLogAfterASnapshotThatOnlyAHungCoreHas`.
