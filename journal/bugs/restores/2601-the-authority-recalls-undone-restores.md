# The authority recalls undone restores (W34, W4)

**Found** by independent tests of restores, by models.

- After two restores of one backup, `Restores` was 1.
- A reader with the first restore's epoch was told to undo everything, although the backup's commands were the same.
- Each restore puts client ids at least 17 minutes further ahead of the clocks. A restore of an older backup lost that lead,
  so ids fell, and then rose through those of the undone history. Six were handed out twice, and a session took over a stranger's client.

**Cause.** A draft followed from its backup alone, and a backup knows nothing of later restores.

**Fix.** The authority has signed those, and now keeps them in its file `restores` (`record.Past`). Before it signs, it amends the draft's count, its lead of ids and its forks.

- A manifest's origin is a hash over just these fields. So manifests gain no field, and a core takes an amendment only with the signature, from `found` or from another draft.
- One restore takes many signatures. They count as one until a core turns up with another log, or a history with that count is seen to be founded.
- An undone epoch becomes one more fork, at the last index before which it and the draft have a common name for their commands. Equal parents are not enough:
  old copies of the disks may have begun another branch between two backups. Readers judge forks as before. No ancestor gives way to such a fork.

A core of v0.4.0 takes an amended draft for one of another backup. So only a backup of format 6 is amended.

**Weighed.**

| option | why not |
| --- | --- |
| A field in the manifest | Clients of v0.4.0 would reject its signature |
| The count in the manifest's random id | It leaves no room for forks, and cannot be told from an id of v0.4.0 |
| The rank as the count | It rises, but counts nothing |
| Drafts learn the undone epoch from receivers | The result would depend on who dials first, and that word lacks the branch |

**Tests.** `TestLaterRestoresCountAndRecallThoseThatTheyUndo`, `TestASecondRestoreOfOneBackupIsCounted`, `TestARestoreCountsOnceHoweverOftenItIsSigned`,
`TestASecondRestoreOfABackupUndoesNothingOfThatBackup`, `TestClientIDsRiseAcrossARestoreOfAnOlderBackup`. `TestNoRecalledEpochLetsAReaderKeepAnUndoneCommand` checks the other side on random histories.

**Cost.** A restore that was signed and given up counts too, since the authority cannot know that it never ran. `found` writes to the authority's folder even if it signs nothing.

## What stays

- An epoch that a blackout began after the backup is known only to the lost disks. It may have parted at any index, also before the backup's end, if old copies were put back.
  The restored cores see the same request in both cases, so they must say to undo all (`TestARestoreUndoesNothingOfItsBackupForAReaderOfALaterBlackout`).
- Cores draw an epoch's number, so the authority learns it only through `found`.
- The unproven end of a last disk has no fix, as entry 1504 shows.
- Old copies of the disks from before a restore, and a format, lose the lead of ids. Nothing is signed for the first, and the second has no opening block to carry it
  (`TestClientIDsRiseAcrossAFormatAfterARestore`). Without a lead ids would only follow the clocks, but cores tell a restore by its jump, and it protects against clocks that were fast.
