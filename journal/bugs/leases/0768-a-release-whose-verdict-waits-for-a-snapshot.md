# A release whose verdict waits for a snapshot

**Found by** an independent tester of applications.

**How it showed.** With no fault, a replica wrote a snapshot for longer than the time to live. `Hold` returned `ErrEnded` for work that had finished under its lease: when the snapshot began during the release, or the work released the lease itself.

**Cause.** A release's verdict comes from the paused replica, and each wait for it had a fixed limit.

**Fix.** Those limits begin anew after a snapshot, and while the replica catches up from one. A caller whose context ends still waits only a moment, unless the lease's end has ended it first.

**A wrong first try.** They did not run out while a stand-in ran. A tester of the fix showed that one runs all through an outage that begins during the snapshot, so `Hold` hung.

**Rejected.** Releasing at the stand-in: it may be dismissed before its verdict, and a release cannot be repeated as a renewal can.

**Cost.** Such a `Hold` or `Release` returns only after the snapshot. The name is free for others at once. In such an outage `Hold` gives up after the snapshot and up to twice the usual wait.

**Tests.** `TestASnapshotThatHoldsUpAReleasesVerdictIsNoLoss`, `TestHoldReturnsInAnOutageThatBeganDuringASnapshot`.
