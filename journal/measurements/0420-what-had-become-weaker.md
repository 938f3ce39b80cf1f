# What had become weaker

K70 and K72. A developer who wrote none of the change compared every test, scenario, checker, seed and step of CI between f31d17d and a658ddf.

## Put back

| what | had become | now |
| --- | --- | --- |
| Targets in seven scenarios | Copies 1.05 for 1.03. peak's p99 90 for 75. storm's 120, 220 and 80 for 95, 180 and 75 | As in f31d17d. fleet-storm keeps its two stricter ones. They were not run: CI does not, and the machine was full. peak and storm missed even the loose ones, as v0.2.0 did on that machine |
| `TestLaggardsAtManyPlacesAllCatchUpInTime` | Ran only without spools | Runs with and without, and passes |
| The share of a laggard beside a greedy neighbor | A thirtieth, since before f31d17d | A sixth. f31d17d fails that too, so it is [a known issue](../bugs/delivery/0428-a-hostile-neighbor.md). Under a thirtieth still fails |
| `TestOnlyAMajorityCanTellThatASnapshotIsAhead` | Retried any error once the core was released, a false "ahead" too | Retries only `unavailable` and timeouts |

## Not put back

`TestALeavingRelayHandsOverWithoutGapOrDelay` as f31d17d had it fails, by one piece. **The proof of a new parent broke it** (`proving` in `gossip/move.go`), and with that switched off it passes.
The copy comes 501 ms after the leave, when one node moves between two parents that stay. The old test was wrong to count such moves: on 40 seeds it fails 12 times with f31d17d's gossip, and 13 with today's.
Its replacement pooled an allowance over all nodes and the whole run. Now no copy at all is allowed until the relay has gone, and after that one for each other move, at the node that made it.

## Tests that are gone

| test | what holds its subject |
| --- | --- |
| `TestErrorsOfSnapshotAndRestoreAreReported` | `TestAnErrorOfSnapshotIsReported`, and the end of `TestAReplicaFallsBackFromABrokenSnapshot`. As strict |
| `TestOnlyADebtThatAllLanesHaveIsTheNodesOwn` | The rule changed. `TestOnlyADebtThatOtherParentsShareIsTheNodesOwn` asks for exact values too |
| `TestPatienceFollowsTheLeadersPauses` | The cap of 50 ms [was given up](../decisions/0155-patience-follows-stalls.md). `TestPatienceFollowsStallsThatRecur` and `TestStallsAreForgotten` hold the rest |
| `TestALongLinkCostsMoreThanABusyNeighborAndAShortOneNearlyNothing` | Tolls are gone. `TestAnotherZoneCostsMoreThanABusyNeighbor` has the first half |
| `TestTheTollRisesWithTheLengthThatANodeCouldAvoid` | Tolls are gone. `TestAZoneImportsAboutOneCopy` holds their purpose |
| `TestALargeFleetGetsFewerBlocksWhenCommitsAreSlow` | The cores no longer go by the fleet's size. `TestBlocksAndPartsGrowWhileHostsAreShort` holds the new rule |
| `TestOnlyALargeFleetWaitsForBlocks` | Likewise. `TestBlocksWaitLongOnlyForShortHosts` keeps the bounds of 50 blocks and 20 ms. That a small fleet never waits for a block is no longer so |

## Changed with the behavior, and left

- The audit lets the commands of a blackout's last moment change their epoch, and a late core stop after a `vouch`. Each has a check of its own. The guide's test and `TestCopiesOfAllDisksThatArePutBackAreAnotherHistory` accept that stop without showing that it was needed.
- A core whose log was cut back offers no snapshot, where it offered one. Retention keeps the snapshot before the newest. A forgotten client that has resumed hears `ErrUnknown`, and not a refusal that could be false.
- A queue must last 600 ms to keep its price, where 100 ms did. The short one has a case of its own.
- `TestAReceiverKeepsItsBlocksThroughPlainBlackouts` keeps pieces for an hour, since their age is no part of it. `TestEachLimitBinds` pins the blocks that it had before.
- CI has every step and seed count that it had. Both simulators draw other runs from the same seeds, and the agreement's has more faults and rules.

## Worse than f31d17d, where no test looked

[Recovery from an overload of lines](../bugs/delivery/0423-staying-behind-after-an-overload.md) is slower. Of 60 wide draws, 12 are late against 11, but [not the same ones](../bugs/delivery/0422-fleets-with-room.md).

## Tests that were changed with this round's fixes

The same developer read these, from a658ddf to 61465d0, and did not run them again. No test is gone, and no limit or seed changed.

| test | as strict as before? |
| --- | --- |
| `TestASubscriberNeverFailsOverToARevokedNode` | Stricter: its liar lies from the start again (K21) |
| `TestASnapshotKeepsItsEpochAtACoreWhoseLogWasCutBack` | Yes. The old one asked for a false "no snapshot". The new one takes any error, and the right snapshot must still follow |
| `TestStatusNamesADepotThatMissedTheUpgrade`, `TestTheRosterAndItsTimesOutlastAllCores`, `TestRefusalSparesWhatMayBeLogged`, `TestProgressOverJSONAndGRPC` | Yes. Each now sets up or awaits what it had assumed, and keeps its assertions |
| `wantTrimmed`, `TestTheAPIsTellAStallAndThenGiveUp` | For answers, yes. They ask again after `unavailable` and after a timeout. So the first no longer requires a restarted core to answer at once, which it [no longer does](../bugs/restores/0265-a-log-is-confirmed-before-it-is-served.md) |
| `TestLinesAndTokensSurviveSnapshots` | Yes. Its callers take a new id after a withdrawal, and the old use has a test of its own |
| `TestACheckpointIsTheLastResort` | Yes, for a core with a retention. One without must now take no checkpoint |
| `TestSubscriptionRejectsAGapOrARepeat`, the proofs' fixture, the store's `checkBlocks`, the guide's and the upgrade's tests | Yes. They follow changed types and recipes |
| `TestACheckpointGivesUpOnlyWhatTheCoreMayDelete`, `TestFilesThatVanishUnderTheLogAreMended`, `TestHistoryThatNoCoreHasIsAnError`, `TestMotionsAboutSnapshots`, `TestLinesAreReadAsSavedOrRefused`, `FuzzDecode` | Stricter: they have more cases |
| The agreement's simulator | Stricter for safety, with more rules and four more planted defects. **Weaker for progress on odd seeds:** an operator gives a stranded core a retention, where it used to take a checkpoint by itself |

That simulator has two gaps. No seed with several cores leaves all without a retention, which is the default; 150 seeds passed when that was tried by hand.
And its cores report a fixed size and no age of their logs, so only the scripted test above covers the comparison of those.

The changes under "Put back", and the new form of the leaving relay's test, have had no second reader.
