# Readers that had lost nothing were told to undo everything (K112)

**Found by** three independent testers: of clients, of the operator's tools, and of the whole cluster.

**How it showed.** An `EpochError` with `FirstIndex` 1: at a restore after any earlier blackout, at SIGTERM to a core that was catching up, and after two restores.

| cause | fix | test |
| --- | --- | --- |
| A node that had just entered a restored epoch judged positions by no branch at all, or by an old one | It refuses nobody until it has reached the epoch's first index | `TestARestoreAfterABlackoutUndoesOnlyWhatItLoses` |
| A leaving core was live whatever it had been, and ticked with its old branch | It stays live only if it was | `TestACoreThatIsNotLevelDoesNotVouchForItsLogAsItLeaves` |
| One tick, 3 s after a reader had asked, disproved the reader's later epoch | It takes 3 s of ticks with no long gap | `TestOneTickAfterASilenceRefutesNoLaterEpoch` |
| An epoch knew only its parent | It recalls eight restores, as a branch recalls its forks | `TestABarePositionOutlastsSeveralRestores` |

**Cost.** From a cluster's second restore on, each adds about 12 bytes to a piece, up to seven times.

**What remains.** A backup cannot know the epochs that came after it. A position from such an epoch, with no proof, is still told to undo all.
