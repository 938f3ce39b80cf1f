# A release whose verdict waits for a snapshot

**Found by** an independent tester of applications.

**How it showed.** With no fault, a replica wrote a snapshot for longer than the time to live. `Hold` returned `ErrEnded` for work that had finished under its lease: when the snapshot began during the release, or the work released the lease itself.

**Cause.** A release's verdict comes from the paused replica, and each wait for it had a fixed limit.

**Fix.** Those limits do not run out while a stand-in runs, which is until the replica has caught up. A caller whose context ends still waits only a moment, unless the lease's end has ended it first.

**Rejected.** Releasing at the stand-in: it may be dismissed before its verdict, and a release cannot be repeated as a renewal can.

**Cost.** Such a `Hold` or `Release` returns only after the snapshot. The name is free for others at once.

**Test.** `TestASnapshotThatHoldsUpAReleasesVerdictIsNoLoss`.
