# A second reading of the changed tests

Checkpoint files, archives as backups, packing and a new patience each took away something that old tests used. A model that wrote none of that code
read the diffs of the tests and checkers since fae2084, as in [980](0980-a-reading-of-the-changed-tests.md). It is a reading, and no proof.

## Weaker, and mended

The product passed each mended test.

| what | how it was weaker | now |
| --- | --- | --- |
| The audit's forger | It passed parcels on as plain frames, and a relay treats a lie in a parcel otherwise | It seals them again. Few pieces of its load make a parcel, so a new fault submits a large command and alters those |
| `TestFullDiskLosesNothing` | It made no checkpoint | It tries them. `TestFullDiskLosesNoCheckpoint` has room for several |
| `TestFolderThatVanishesUnderTheLogIsMadeAgainOrEndsIt` | The same | One vanishes with the folder and must return. Another finds no folder, and must not end the log |
| `TestNoCoreLeavesUntilAMajorityOfTheRestIsLevel` | It lost the case named after a snapshot | A core really owes one |
| `TestASlowLoaderOutlastsTheTrimsThatPassIt`, and the 75 large calls of `TestRequestsAtAndOverTheLimits` | Their megabytes of zeros packed to nothing | Random bytes |
| The README | The heading of the late deliveries went with the entry above it, and so did the note that their figures are simulated | Both are back |

## Looser by design

| what | before | now |
| --- | --- | --- |
| `TestDamageIsNeverSilent` | In half of its runs a start had to find all damage | A start looks at nothing before the checkpoint ([1010](../decisions/1010-checkpoint-files-and-holes.md)). `Verify` must still report that damage, and each read must note a hole. `TestACheckpointWaitsUntilThisCoreAndAQuorumHaveStoredItsBlock` holds what the look back was for |
| `TestPatienceFollowsStallsThatRecur` | Exact values, and two stalls of 150 ms were sat out | `TestStallsAreSatOutWhereThatIsQuicker` has ranges, and wants a takeover there ([1030](../decisions/1030-the-patience-of-least-wait.md)). Its neighbors teach with ten stalls, where two did |
| depot-storm.yaml | At most 2 changes of leader | No target, so nothing bounds them in a storm on real processes |
| `TestBlocksWaitLongOnlyForShortHosts` | 50 blocks a second on any line | 100 on wide lines ([1031](../decisions/1031-a-round-for-each-block.md)). It has no fault |

## As strict

| changed or removed | why |
| --- | --- |
| The three tests of core/files_test.go and history_test.go | Repair moved into `paxos`: `TestAHoleIsAskedOfEachCoreThatMayHaveItAndOfNoOther`, `TestABlockThatNoCoreHasKeepsNoOtherFromItsRepair`, `TestMoreHolesThanAStatusTellsAreKnownToBeLostOrFilled` |
| `TestABackupThatARetentionOutrunsEnds`, `TestABackupKeepsWhatIsTrimmedWhileItIsCopiedOrFails` | A trim may no longer fail a backup: `TestABackupKeepsWhatIsTrimmedWhileItIsCopied` |
| `TestBackupIsCheckedFromTheDisk` | `TestNobodyIsAskedToAcceptWhatTheCopysOwnDiskHasSpoiled`, `TestARestoredLogIsCheckedFromTheDisk` |
| `TestOfflineCommands` cuts a backup's note, and no longer its blocks | `TestCopyOfABackupThatLacksItsEndIsRefused` cuts those, and now wants every cut refused |
| `rewound` makes no checkpoint after its hole | With one there is no rewind |
| `TestOnlyADebtThatOtherParentsShareIsTheNodesOwn` | Its rule is gone |
| The simulator's `mayLack` | A disk that was once damaged could lack any block for good. Now no running core may have the block, and it must be trimmed, unless cores trim alone. There it excuses any disk |
| `allowRenaming` | Wider, and right: a vote that moves a slot to a later branch is no vote for its first cut. `TestOnlyVotesForTheFirstCutForbidItsRenaming` holds that |
| Sweeps and expiries dawdle | Only while faults last, and it adds interleavings. No limit moved |
| Planted defects | Two are refitted, none is gone |
| Known issues that went | The founder's port keeps its test, without the mark. The full disk, the restore's leftovers and the renewal have new tests. Orphans were on time in three real runs ([1060](../decisions/1060-why-real-zones-flooded.md)) |

## New tests, with their change undone

Of 25 such trials on the patience, the pacing and parcels, 23 failed as they should. Two guards in `Tuner.pace` can each go with no test of `tune/agree` failing:
that no link has a queue, and that the stream's rate has been measured.

With receivers that check no signature in a parcel, the audit failed in two runs of two. With that defect only in the program, and not in the audit's embedded receivers, its one run passed.
