# `tail --snapshot-if-trimmed --count 0` wrote nothing

**Found by** an independent tester of clients. It exited 0 at once, also if its index was trimmed.

**Cause.** The shortcut for `--count 0` knew only of `--from-snapshot`.

**Fix.** It subscribes, and ends with the snapshot or with the first sign that none is needed.

**Test.** `TestTailWritesASnapshotAloneOnlyIfItsIndexIsTrimmed`.
