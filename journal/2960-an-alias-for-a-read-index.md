# A reader that started at a read index was told to undo everything

**Found by** an independent test of entry [2750](2750-a-read-index-names-the-newest-branch.md), by a model. It is a regression of that fix, and so is
a second find: after a blackout, a JSON reader by v0.4.0's rule was not current until the next command.

**How it showed.** A blackout, a read index, and then another blackout, a restore or a rollback before any command. The read index was refused with `FirstIndex` 1.

**Cause.** Its epoch came from the number of a branch without commands, which no later branch and no earlier backup recalls. For the same reason idle readers could not be given it.

**Invariant.** A number that a reader may store is judged as the epoch of its last command is, by whoever recalls that epoch.

**Fix.** The read index gives an alias: one of 509 numbers that are worked out from the last command's epoch. The index chooses which, so a state that holds an alias and
is then undone does not pass either. `lineage.resolve` maps it back. Empty gRPC and JSON responses now carry it, so their callers become current without a command.
`await` and `export --epoch` take it for its epoch.

| option | why not |
| --- | --- |
| Undo 2750 | Undone states pass for current again |
| Recall empty branches | It mends a second blackout, and no restore or rollback |
| An alias that holds only at its own index | A reader keeps its epoch after an undo, at another index |
| Aliases at a fixed distance from their epoch | My first form. `TestAnAliasIsJudgedAsItsEpochIs` showed that after a clock has gone back, an epoch and its child share nearly all of them, and undone readers read on |

**Cost.** Two histories can be mistaken for each other by chance, about as often as two drawn numbers agree. If a multiple of 509 commands is undone, a state with an alias passes for current until
its subscription or the next command tells. If a blackout comes within 0.6 s of its epoch's start by the clocks, there may be no room for an alias, and all is as before this fix.

**Open.** A Go program's position changes only with a command, so after a blackout it still waits for one if it compares epochs itself. 2750 shows that no answer can pass it and stop an undone one.
`TestAGoReaderWithEveryCommandHasTheEpochOfAReadIndexAfterABlackout` is marked.

**Tests.** `TestAReaderFromAReadIndexUndoesOnlyWhatIsUndone`, `TestAnIdleCallerGetsTheEpochOfAReadIndexAndKeepsItsPlaceAcrossARestore`,
`TestAwaitTakesAWorkerWithTheEpochOfAReadIndexBesideOneWithout`, `TestAHistoryIsFoundByTheEpochThatAnIdleReaderHasStored`, `TestNoAliasStandsForAnEpochThatWasDrawnBesideItsOwn`.
The second replaces `TestAnIdlePageTellsTheEpochOfAReadIndexAndLeavesTheCallerItsOwn`, and checks what that one guarded: the stored epoch outlasts a restore.
