# A restore undid a snapshot but not its trim

**Found** by an independent test of the depots, by a model. A restore to before an application's first snapshot asked nothing, although its source was trimmed up to that
snapshot. No new depot could start.

**Cause.** It checked only the snapshots that counted at its end.

**Fix.** It asks if its log begins after the trim point of that moment, and an application that has a snapshot in the source has none left. An older source ends the question.

**Weighed.** Keeping the snapshot would take a motion that the restored history never had.

**Test.** `TestARestoreThatUndoesASnapshotButNotItsTrimTakesConsent`. It costs nothing.
