# Where an archive's epochs begin and end

An independent test of the archive, by a model, found the first four of these (W28, W26, O20). The fifth was left open in
[1029](../../decisions/1029-restores-within-one-archive.md) (H12). The last two were leads from a reading, which the tests confirmed.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| A leftover file failed `verify` and the retention for good | Any folder passed for an epoch, or a branch | An epoch has a manifest, a receipt or a run, and the last branch a run | `TestLeftoversAreNeitherAnEpochNorABranch` |
| A trim after a restore left a gap in silence | A new epoch began wherever the cores did | It begins where the earlier ones end, so the gap needs consent | `TestATrimSinceARestoreIsAGapLikeAnyOther`, `TestATrimSinceARestoreHidesNothingThatTheCoresStillHave` |
| `--epoch` stopped at a harmless blackout | The number named one branch | It goes on through those that undid none of its commands | `TestAnEpochGoesOnThroughABlackoutThatUndidNothing` |
| `--repair` exited 0, and left damage from before a restore | No core signs for an earlier epoch | Such a run is written off if another epoch has its commands. Otherwise the repair fails, and says why | `TestARepairReachesBackBeforeARestore` |
| A restored epoch could not be read before it had a start | Only the start was thought to name the restored branch | The charter's opening block does, and the manifest is written last | `TestARestoredHistoryThatAWriterHasOnlyBegunDoesNotPassForEmpty` |
| Without an earlier epoch's folder, `export` began later | Its damage was ignored | It fails the queries that reach back | `TestTheLossOfAnEarlierEpochDoesNotPassForTheArchivesStart` |
| An unsigned epoch after signed ones escaped the check of signatures | It passed for a backup | It is damage | `TestAnUnsignedEpochDoesNotReplaceSignedOnes` |

The fifth test used to demand the refusal. It now kills a writer at each step, and demands the whole history.

A first version took a restored history from the nearest ancestor that had any of it. After two restores on a full store,
that read 24 of 30 commands. It now takes the ancestor that has most.

**Cost.** The writer of an archive that is not registered stops at a gap after a restore, as at any other. A gap that
v0.4.0 left there stays unmarked, since it looks like a cut by the retention. `verify` shows each epoch's commands.
