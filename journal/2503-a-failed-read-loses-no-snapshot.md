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

**Cost.** A bad sector in the last copy holds up a refill or a removal for 10 s. Storage that is away for longer than that
still passes for a bad sector, as it does for blocks. The removed core's folder then has the bytes.

**Tests.** `TestTheLastGoodCopyOfASnapshotStaysThroughReadsThatFail` fails without it.
`TestASnapshotThatNoCoreCanEverReadHoldsUpNoRemoval` shows that the wait ends.
