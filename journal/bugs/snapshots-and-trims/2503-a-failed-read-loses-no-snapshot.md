# A passing read error let a removal take a snapshot's last copy

**Found by** an independent test of the cores' disks, by a model. The only core was exchanged by the guide while reads of
its snapshot gave EIO for a few seconds. The new core became a voter without the snapshot, `cores remove` asked nothing, and
the log was already trimmed up to it.

**Cause.** A core that could not read a chunk ended its answer cleanly, which means "I lack the rest". Once every core has
said so, nothing waits for the snapshot. Blocks had been given a time of doubt for this (L28), and snapshots had not.

**Fix.** A core says that it lacks bytes only if they are missing, fail their checksum, or have been unreadable for as long
as blocks get, 10 s. Until then it breaks the answer off, which the asker takes for no word at all. The time counts from
the first failure since the copy was written. Retrying within one call would not do: the asker leaves a slow core, so the
wait would never end.

That alone only put the loss off: an independent test of the fix, by a model, let the fault last 25 s. A vote can be made good
later, but a removal cannot. So the answer also says that the copy has met a fault, and that core is not removed while it runs.

**Cost.** A bad sector in the last copy holds up a refill for 10 s, and that core's removal until it is stopped.

**Tests.** `TestTheLastGoodCopyOfASnapshotStaysThroughReadsThatFail`, and
`TestASnapshotThatNoCoreCanEverReadHoldsUpARemovalOnlyWhileItsCoreRuns`.
