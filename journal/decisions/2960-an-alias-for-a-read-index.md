# An alias for a read index: built, broken and undone

**Found by** an independent test of entry [2750](../bugs/restores/2750-a-read-index-names-the-newest-branch.md), by a model. Two bugs came of that fix, and **both are open**:

1. A blackout, a read index, and then another blackout, a restore or a rollback before any command. A reader from that read index is told to undo everything.
2. After a blackout, a program on v0.4.0's rule for current reads waits for the next command.

**Cause.** The read index's epoch comes from the number of a branch without commands, which no later branch and no earlier backup recalls. For the same reason idle readers cannot be given it.

**The attempt.** The read index gave an alias: one of 509 numbers that were worked out from the last command's epoch, chosen by the index. Whoever recalled that epoch judged the alias as it.
Empty gRPC and JSON responses carried it too. That mended the first bug, and the second for such callers, though not for Go programs.

**What broke it.** Another independent test, by a model, showed three regressions on real processes:

| regression | cause |
| --- | --- |
| A reader from a read index got undone commands from a cut-off depot (4 runs of 4), and from an older backup | An alias was resolved before it was compared with the node's history. That threw away its news of a later branch |
| An undone state passed for current (2 of 2) | After a rollback of a multiple of 509 commands, the state and the read index had the same alias |
| After the way back to v0.4.0, an idle JSON reader was told to undo everything (2 of 2) | It had stored an alias, which that release cannot resolve |

**Wrong guesses.** The invariant was that an alias is judged as its epoch is. That is the first regression itself, and a test asserted it. The second was known, and taken for a cost, although it is a wrong yes.

**The undoing.** The old bugs cost a needless rebuild or a wait, and two of the new ones passed undone commands. The first regression might be mended, but the other two lie in the design.
So the alias is gone, whole, and the test that it had replaced is back: `TestAnIdlePageTellsTheEpochOfAReadIndexAndLeavesTheCallerItsOwn`. Each of the three cases then passed in 2 runs of 2.

| other option | why not |
| --- | --- |
| Undo 2750 | Undone states pass for current again |
| Recall empty branches | It mends a second blackout, and no restore or rollback |
| An alias that holds only at its own index | A reader keeps its epoch after an undo, at another index |
| Aliases at a fixed distance from their epoch | After a clock has gone back, an epoch and its child share nearly all of them, and undone readers read on |

For the second bug, 2750 shows that no answer to `ReadIndex` can pass a sound state and stop an undone one.

**Tests,** both marked: `TestAReaderFromAReadIndexUndoesOnlyWhatIsUndone`, `TestAReaderWithEveryCommandHasTheEpochOfAReadIndexAfterABlackout`.
