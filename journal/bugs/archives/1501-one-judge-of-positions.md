# The archive's readers judged positions by themselves (W22)

**Found by** an independent test of the archive, by a model. `Archive.Subscribe` ignored the reader's keys, repeated what
a snapshot had, and delivered commands that a restore had undone. `Archive.Read` hid a restore from a reader past its end,
and told a reader in a cut block to undo everything.

**Cause.** `Subscribe` was a loop around two readers, with a position of its own, and it read the archive to its end.
`Read` had a second check of positions, which looked only at blocks that exist, and compared whole proofs where a
subscription compares trails.

**Invariant.** Only `Subscription` judges and moves a position.

**Fix.** An archive's history is a `Source`, and `Read` has a subscription judge the position. `Subscribe` is the live
subscription, which takes blocks from the archive where it would otherwise end. It takes only those that the cluster lacks,
and only once the cluster's first block after the gap proves the archive's position there. They get that block's epoch, as
the cores would have signed them.

| option | verdict |
| --- | --- |
| A cursor that turns to the archive on any `TrimmedError` | A reader with `SnapshotIfTrimmed` would replay a month where it used to load a snapshot. The snapshot still goes first |
| Prove each archived block | Fails past eight blackouts. It is the fallback for an archive whose later part is undone or unreadable |

**Cost.** The proof needs the cluster's next block, so a depot that lacks it and is cut off waits. It used to read on.
`Read` now
refuses a position whose epoch the archive has not reached, since what follows it there may be undone.

**Tests.** `TestAnArchiveGivesWhatTheLiveStreamWould` draws restores, blackouts, trims, keys and stale archives, and compares
every position. `TestAReaderGoesOnInTheArchiveAfterItsSnapshot`.
