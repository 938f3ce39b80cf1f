# A reading of the changed tests

A fault test is never loosened, and a checker's excuses never widened. The designs of [format 5](../decisions/0900-format-5.md) and the strands removed or renamed 93 tests of 2c955e5, so a model that wrote none of that code
compared the two trees. It read the diffs of the tests that stay, the checkers, and the removed tests, except that it knows those of `Resume` by their names and comments only.
It is a reading, and no proof: only the tests marked **new** were tried on a planted defect.

Five scenes had lost their test, the simulator had three wide excuses, and two limits of the fleet were looser. All are mended, and the product passed.
One of those limits hid [a slower recovery](#the-fleet), which is not mended. Three promises are narrower by design.

## Promises that are narrower

| before | now | held by |
| --- | --- | --- |
| Readers got a command while any core kept it | What only a minority kept at the upgrade is a leftover: it stays on disk for `export`, and no reader gets it | `TestALeftoverStaysUntilTheOperatorLetsItGo`. `TestARefilledCoreGivesUpNothingThatAnAbsentCoreMayKeep` now exports where it read |
| A retry got its index even after a trim | It may be *expired* | The audit excuses that only if a trim or the age has passed that very command. Two **new** doctored records hold both edges |
| A core freed its disk by its own setting, even if it reached nobody | It deletes only what its stored facts have given up | `TestACoreThatIsAwayHoldsNoMoreThanItAskedForAndTakesACheckpoint` |

A core that returned with 100 KB free, and 1 MB to catch up on, freed nothing and did not catch up. That was so at 2c955e5 too.

## Removed tests

### Retention ([entry 910](../decisions/0910-one-trim-point.md))

| removed | its promise is held by, or why its trigger is gone |
| --- | --- |
| `TestNoIndexIsCalledTrimmedWhileACoreKeepsIt`, `TestNoReaderHearsOfATrimWhileTheKeeperOfASnapshotsLogRestarts` | `TestNoIndexIsCalledTrimmedWhileMostCoresKeepIt`, `TestACoreThatComesToBeShortTakesNoCommandFromReaders`. One core's setting now keeps all cores' logs: `TestTheCoreThatKeepsMostHolds` |
| `TestALinesFirstSnapshotIsTakenIfLongRetentionsKeepTheLogAfterIt`, `TestASnapshotIsTakenIfAMajorityKeepsTheLogAfterIt` | `TestTheCoreThatKeepsMostHolds`, `TestNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt`; the refusal by `TestNoSnapshotIsTakenBehindTheTrimsOfAnEarlierRelease` |
| `TestACoreKeepsTheFallbackThatAnotherGaveUp` | `TestOneCoreCannotGiveUpTheFallback` |
| `TestACheckpointPassesNoSnapshotAfterItsSenderDropsTheFlag`, `TestACoreThatIsAwayKeepsWhatTheSnapshotsNeed` | No test had the core away. **New:** `TestNoRetentionPassesASnapshotWhileACoreThatForbidsItIsAway` |
| `TestWhatPeersHaveGivenUpDoesNotCountTowardsARetention`, `TestACheckpointGivesUpOnlyWhatTheCoreMayDelete`, `TestACoreThatCannotCatchUpKeepsItsLogAndHoldsUpNoReader` | `TestACheckpointDeletesNoCommandThatNobodyGaveUp`, and the simulator's `checkRebases` |
| `TestACoreThatKeepsAllAsksOnlyThoseThatDoToo` | `TestACheckpointIsTheLastResort`, `TestARefillIsNotShortWhileAnotherCoreHasTheWholeLog` |
| `TestAReaderGetsTheCommandsThatOnlyAStrandedCoreHas`, `TestAReaderGetsAllOfALogThatHasEndedAndThenHearsOfTheTrim`, `TestALogThatEndsBeforeThisOneCountsWhileItsCoreIsHeard`, `TestAStrandedCoreStaysSoWhileItHearsNobody` | No core is stranded. Those commands are a leftover, as above |
| `TestOnlyACoreThatWillServeAnIndexKeepsIt`, `TestADeadCoreKeepsNothingThatItsAgeLimitHasPassed` | No core guesses what another keeps. `TestACoreThatIsAwayHoldsNoMoreThanItAskedForAndTakesACheckpoint`, `TestAShortCoreNamesTheOldestIndexOfTheCluster` |
| `TestRetentionWorksOnACoreThatHasNotCaughtUp` | The third narrower promise |
| `TestARefillThatARetentionOvertakesGoesOn` | `TestARefillGoesOnWhenARetentionTakesTheBlocksBeforeItsCheckpoint` |
| `TestARefillDropsOnlyCopiesWhoseOriginalsARetentionDeleted`, `TestARefillStoresWhoLentABlockBeforeThatBlock`, `TestAStartKnowsOfARefill`, `TestARefillKeepsNoPeerWaitingForItsTrims` | Lenders and the mark of a refill are gone. A log drops only what is before the trim point: `checkOldest`, `TestALeftoverStaysUntilTheOperatorLetsItGo` |
| `TestNoRunningCoreLeavesWithCommandsThatOnlyItKeeps` | `TestNoCoreLeavesWithCommandsThatOnlyItKeeps`, which also refuses for a dead core, but lost one case. **New:** `TestALeftoverDoesNotLeaveWhileItsOtherCopyIsBeingFetched` |
| `TestACoreThatHasYetToSayWhatItKeepsDoesNotLeave` | Its scene would fail today, but cannot arise: `core.Start` describes the disk before the first status. `TestALeftoverIsKnownWhileItsCoreIsAway` holds the rest |

### Damage at a start ([entry 940](../decisions/0940-a-start-rewinds.md))

| removed | |
| --- | --- |
| `TestAStartKeepsTheCommandsAfterDamageThatNoOtherCoreHas` | A flipped bit by `TestDamageCostsALeftoverNoOtherCommand`. A missing segment had only the store's test. **New:** `TestAMissingSegmentCostsALeftoverNoOtherCommand` |
| `TestAStartKeepsTheCommandsAfterDamageThatPeersDeletedMeanwhile` | A known bug then. `TestAStartKeepsTheCommandsAfterDamageThatPeersDeletedByThemselves` |
| `TestACoreThatKeptMoreAndLostItsCommandsCatchesUp` | Nothing held it. **New,** under the same name |

### `Resume` ([entry 920](../decisions/0920-named-sessions.md))

| removed | |
| --- | --- |
| `TestResumingAfterARefusalThatWasNotStored`, `TestANumberIsNotReusedBeforeItsRefusalIsStored`, `TestNoCommitFollowsARefusalThatNobodyWaitedFor`, `TestAContextsEndDoesNotRefuseAPredecessorsCommand` | A session gives no refused number to another command: `TestASessionCommitsAPrefix`, `TestAnUnsentCommandOfASessionTakesThoseBehindItAlong` |
| `TestResumingAfterSubmitsThatTimedOut`, `TestACommandThatMayBeOlderThanTheWindowIsNotCalledRefused`, `TestAClientGoesOnAfterATimeoutThatIsOlderThanTheWindow`, `TestAClientEndsIfAnOldTimeoutMayBeALateRefusal`, `TestARefusalOfOtherBytesDoesNotHideATimeout`, `TestARetryThatIsLeftOverIsNotTakenForATimeout`, `TestRetriesInSeveralOutagesDoNotHideATimeout`, `TestAnOldTimeoutDoesNotGetItsTwinsIndex`, `TestATimeoutThatIsRememberedGetsItsIndexThoughOtherCommandsAreNot`, `TestALateRefusalIsNotTakenForAnEarlierCommand`, `TestACommandIsNotTakenForALaterOneWithItsBytes` | Nothing is guessed from bytes. `TestAnApplicationThatCrashesSubmitsEachCommandOnce` has timeouts, refusals and equal bytes, and now wants the exact log, where it allowed a range |
| `TestAPredecessorWithoutATrailMayHaveRefusedAnything`, `TestAPredecessorWithoutATrailIsNotTakenForTheOneBeforeIt`, `TestALateAttemptWithoutATrailIsNotTakenForItsSuccessors` | Trails are gone. An id of before becomes a session: `TestAnOpeningWithAnIDFindsThatSessionOrFails`, `TestDataOfFormat4OpensWhole` |
| `TestAPredecessorsAttemptsThatFollowTheProbeAreNotRepeated`, `TestAPredecessorsAttemptsThatFollowItsSuccessorsAreNotRepeated`, `TestASuccessorsFirstNewCommandEndsItsPredecessor`, `TestAResumedProcessThatHasSentNothingIsShutOut`, `TestAResumedProcessIsShutOutAtCoresThatNameNoBlock` | `TestOpeningShutsOutAnEarlierProcess`, and a planted defect |
| `TestALateTakeoverDoesNotEndASuccessor` | `TestALateOpeningDoesNotEndASuccessor`, and a planted defect |
| `TestAForgottenClientThatResumesCallsNoCommittedCommandRefused`, `TestAClientThatIsForgottenWhileItResumesEnds`, `TestAResumedClientThatIsForgottenRefusesNothing`, `TestAForgottenClientIsReadyAndItsCommandsEndUnknown`, `TestResumeAndForget`, `TestALinkOfAnEndedClientSendsNothingForACommandThatWasTurnedDown` | No command is inherited, and a forgotten id does not open: `TestAForgottenClientEnds`, `TestASessionStaysUntilItIsEnded`; the window by `TestVerdicts` |
| `TestAResumedClientIsReadyAndLearnsItsCommitsWhileDisksAreLow` | `TestAProcessThatDialedOnLowDisksDoesNotEndItsSuccessor`, `TestARepeatIsAnsweredFromTheLog` |
| `TestAPlainResumeRecallsOnlyWhatWasNotStored`, `TestAClientResumesAfterATimeoutOnAThinDownlink`, `TestAClientResumesAWholeWindowOnAThinDownlink` | An opening is answered with a few numbers, and no list |
| `TestAnOldEarlyVerdictDoesNotEndAResumedClient`, `TestPipelineEndsWhenItHasAnsweredProbesAndRepeats` | `TestAnOldEarlyVerdictDoesNotEndAClient`, `TestPipelineEndsWhenItHasAnsweredEarlyAttemptsAndRepeats` |
| `TestOneHoldersCommandsDoNotHaveAnothersClientForgotten`, `TestNotesLeaveABatchsCommandsInOnePiece` | `TestCommandsHaveNoClientForgotten`, `TestSendersLeaveABatchsCommandsInOnePiece` |
| `TestALogWithoutNotesReplaysAsItWasWritten`, `TestDigestsOfFormat1AreRestored` | `TestBatchesOfFormats1To4MakeTheBlocksThatTheyMade`, `TestACommandOfFormat1IsFoundInTheLog` |

### Rivals ([entry 930](../decisions/0930-signed-histories.md))

| removed | |
| --- | --- |
| `TestCoresThatNeverHearOfARestoreDoNotGoOn` | A known bug then, and a stated condition now. `TestWhoeverHasSeenARestoreStopsTheCoresThatMissedIt` |
| `TestOnlyALaterHistoryWithAQuorumOustsACore`, `TestOneCoreOfALaterHistoryOustsThoseThatItsFoundingPassedBy` | `TestOnlyALaterHistoryThatCountsEndsACore`, `TestARestoreThatIsNotFoundedStopsNothing` |
| `TestAnEmptyCoreEndsAnOustingOnlyIfItWasAllOfTheLaterHistory` | An end is final: `TestCoresThatMissedARestoreStayStoppedAfterARestart` |
| `TestAnEmptyCoreListensBeforeItFollowsAddedCores` | `TestLeftoversThatAreAMajorityDrawNoEmptyCoreIn`, `TestAddedCoresListenBeforeTheyConfirmEachOther` |
| `TestAnEmptyCoreIsNotStrandedByTheListOfAnUndoneHistory`, `TestAnEmptyCoreIsToldTheFoundersListIfAnUndoneOneLacksThem`, `TestAnEmptyCoreIsToldTheFoundersListByCoresThatWaitForIt` | `TestAnEmptyCoreIsNotStrandedByTheListOfAnotherHistory` |

### `vouch` ([entry 955](../decisions/0955-a-spare-in-place-of-a-vouch.md)), and rights

| removed | |
| --- | --- |
| `TestVouch`, `TestAfterAVouchProposalsMoveWithoutTheCoresThatAreGone` | `TestSparesEndABlackoutOnlyWithAMajorityOfDisks`, `TestOnlyAllCoresCanMoveAProposalToANewBranch` |
| `TestAfterAVouchNobodyFollowsACoreThatComesTooLate` | `TestAFormerMachineCountsForNothingOnceItsSpareIsHeard`, `TestAFormerMachineStopsWhenItHearsOfItsSpare` |
| `TestAFormerHostDoesNotVoteAfterItsDiskWasVouchedForElsewhere`, `TestVouchForACopyVoidsTheMarkOfTheOriginal` | `TestAFormerMachineWithItsMarkUndoesNoCommit` |
| `TestVouchRefusesACopyFromBeforeTheUpgrade`, `TestVouchRefusesACopyOnAnotherMachineUntilItHasRecoveredThere`, `TestVouchRefusesACopyOnAnotherMachineWithTheSameID`, `TestVouchTakesItsOwnFolderAfterARebootAndNoCopyUntilThatHasRecovered`, `TestVouchRefusesAnImageOnAnotherMachineWithTheSameID` | No command declares a disk current: `TestACopyOfADiskIsNotWholeOnASpare`, `TestWhichDisksASpareTrusts` |
| `TestReadersUndoEnoughAfterAVouchForOldCopies` | `TestReadersUndoEnoughAfterOldCopiesGoOnWithASpare` |
| `TestCredentialsWithoutTheRightToPublish` | `TestTheRightToPublishIsForNamedApplicationsOnly` |

### Twins

| removed | |
| --- | --- |
| `TestATwinThatFailsCostsOnlyTime`, `TestATwinWhoseEndWasNotHeardOfCostsOnlyTime`, `TestAStrangerCannotPassForATwin` | The same under the name of a strand, such as `TestAStrandThatFailsCostsOnlyTime` |
| `TestAFullLongLinkUsesTwoConnectionsAndKeepsItsOrder` | `TestALongLinkThatHoldsUpPiecesGetsStrandsAndKeepsItsOrder` |
| `TestASlowStreamTakesOneConnection` | `TestASlowStreamGoesBackToOneConnection`, which allows 2,000 blocks for that, where it was 60. It costs connections, and no promise |

## Checkers

| change | verdict |
| --- | --- |
| The simulator lets an old disk stop (`returnsRenamed`) | Right: `TestACoreStopsIfItsLostDiskReturnsAfterARenaming` demanded that stop at 2c955e5, and `allowRenaming` is stricter without the vouch. But it excused any error, as it did for a former machine. **Now only the two errors that say so** |
| No deletion was judged in a second history | Wider without need. The first history's last trim bounds those in the copies, so **both checks run there again** |
| A client takes `Uncached` for a commit | Nothing checked that verdict. **Now its commands must be committed** |
| The scenes of the vouch | Those of spares have the same blackout, late returns and old copies, and add former machines that run on or keep their marks. `answerable` hides only renamed blocks, where it hid all; among old copies it still hides all |
| `noteVote` skips what a recovery after a blackout copies | Wider, and right: those votes were never cast. The three planted defects of renamings and spares are still caught |
| An operator helps a simulated cluster | Before, a stranded core. Now only a removal that waits for a last copy |
| Planted defects | Four are refitted, and two went with their code. Seven are new |
| The audit's session never sends a committed command again | Its callers of the API still do, and a run needs answered retries and an *expired* |
| The audit lets a reader refuse a former machine | Right: its credentials are revoked, as a removed core's are |
| The lab's checker | It only gains figures |

## Tests that stay

| test | verdict |
| --- | --- |
| `TestARestoreRevivesNoExpiredLease` | It watched lease time, and was a known bug. Now a real renewal must fail, and a rival must wait. Stricter |
| `TestLargeClientTableStaysWithinTheRetention` | Its table went from 125 MB to 8, and nothing held that figure. **New:** `TestTheMostClientsAndSessionsMakeATableOf8MB` finds 7.1 MB |
| `TestAClientEndsWhenAnotherUsesItsID` | It lost the only check of `ErrForeign`. **New:** `TestAClientIsToldThatAnIDBelongsToAnotherName` |
| `TestRetention`, `TestRetentionStopsAtTheSnapshotAndSaysSo` | The bounds are in indexes, and a trim no longer waits for a segment's end. No command more may go than the setting allows |
| `TestAFounderThatGuessedAnotherCoresPortGivesItUp` | Its emptied founder no longer guesses, so it has one that missed a change. That is marked as a known issue |
| `TestWidthIsNoCureForAFullLine` | It looks after 25 s, where it was 30, and now also bounds the tries in ten minutes. No fault is in it |
| Those in [virtual time](../decisions/0950-tests-in-virtual-time.md) | No limit moved. The added waits set up a scene, and excuse no answer. They no longer meet a starved processor, and the race detector runs them on one thread |

## The fleet

| test | verdict |
| --- | --- |
| `TestRelaysWhoseDownlinksFailHoldUpNobodyElse` | Its limit of 1,500 ms had moved from one seed to the mean of six. **The seed has its limit again** |
| `TestFleetsWithRoomToSpareAreOnTime` | One of four seeds was allowed to be late, also the one that had to be on time. **Now all four must be.** Three of them waited 5 to 24 s at 2c955e5 |
| Three that were known issues | They are strict now: a crowd that returns, a lossy link with BBR, and uplinks that narrow |
| Other known issues | They search 8 to 300 seeds for a late one, and each seed must keep all other promises. So they no longer tell whether it has become rarer |

The mean was not only a cure for chance. These are the worst waits of that first test over seeds 1 to 12, in ms. No delivery was late.

| | seed 1 | mean | most | seeds over 1,500 |
| --- | --- | --- | --- | --- |
| 2c955e5 | 787 | 848 | 1,408 | 0 |
| With strands | 1,202 | 1,205 | 1,602 | 3 |

The simulator's cores have changed too, so the cause may be in the model or in gossip. Nobody has parted the two.
