# A current read by v0.4.0's rule passed undone commands

**Found by** an independent test of current reads, by a model. Entry [2506](2506-the-epoch-after-a-read-index.md) mended it only for programs that changed their rule.

**Cause.** After a rollback, and until the next command, the read index had the epoch of the undone commands.

**Invariant.** A state that is at or past a read index, with its `epoch`, has only the cluster's commands.

**Fix.** From format 6 on, while the newest branch has no command, `epoch` is one below its number. A position at the branch's start may have that,
so a read index still serves to subscribe, to await and to publish. That number is as unlikely to be another history's as a drawn one. `lastEpoch` has the former value.

**Cost.** A sound state and an undone one make the same call, and have the same epoch. An answer that passes the first passes the second, which is only further on.
And no core can tell a blackout from a rollback. So after a blackout, a state that compares only `epoch` waits for the next command, as it always has after a restore.
`Sync`, `ReadPresent` and the Python example do not wait, nor does a caller that accepts `lastEpoch` or a page's `currentEpoch`.
A stored read index gets a needless `EpochError` if it lies between two blackouts that have no command between them,
or between a blackout and a restore. Entry [2960](../../decisions/2960-an-alias-for-a-read-index.md) tells of a failed attempt to mend both costs.

| option | why not |
| --- | --- |
| Refuse the call until a command comes | It also stops those who only want the index, perhaps before they submit |
| Give the former epoch to a caller whose subscriptions are sound | It may compare a stored state that has yet to subscribe |
| Give every idle position the branch's number | The next blackout forgets an empty branch, so readers without a proof would undo everything |
| The branch's own number | My first form. `TestAdmitsAcrossBlackouts` showed that it admits a reader from a history in which the branch began earlier |
| Give it to idle callers that have a proof | Built, and undone. An independent test, by a model, showed that they undid everything after a restore, or after a trim and a blackout |
| Do it in format 5 too | Nodes and Go readers of v0.4.0 would tell a reader that starts at the read index to undo everything |

**Tests.** `TestNoUndoneStateIsPastAReadIndexInItsEpoch`, `TestAnIdlePageTellsTheEpochOfAReadIndexAndLeavesTheCallerItsOwn`, and `TestAReadIndexIsAPositionAfterABlackout`,
which showed that my first form refused a snapshot at a read index. `TestAReadIndexNamesABranchWithoutCommands` is marked for format 5.
