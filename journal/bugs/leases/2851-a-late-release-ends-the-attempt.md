# A late release ends the attempt (W11)

**Found by** an independent test of the fix of W11, by a model.

**How it showed.** A holder stalled past its lease, and released it. Its first, unanswered `Acquire` then took the name.

**Cause.** A release names a token, and the table forgot at the expiry which attempt that belonged to.

**Fix,** in format 6. The table keeps that for a day. An expiry cannot end the attempt by itself: a caller whose answer was lost
repeats its `Acquire`, and wants the name. A late release also leaves alone a newer lease under the same id, on which its holder
may count.

Replicas that read different keys notice an expiry at different commands, on either side of a `finalize`. So the entry says by
which format it goes, and the record has the time of the lease's end.

**Cost.** About 75 bytes of a snapshot for each lease with a caller's id that expired within a day, up to 20 MB.

**Tests.** `TestALateRepeatTakesNoNameAfterALateRelease`, which was marked, and `TestOtherCommandsAndSnapshotsChangeNoVerdict`.
