# A proof carries its forks, and "cannot tell" is an answer

## Problem

A reader was told to undo everything whenever the cluster did not recall its epoch. One blackout between a backup and its
restore was enough, and so was a read index between two blackouts. Entry [2601](../bugs/restores/2601-the-authority-recalls-undone-restores.md)
shows that the restored cores cannot know such an epoch. But the reader's own block listed it. And "from index 1" was
what the code said for "I do not know", in six places, to people who then delete their state.

## Invariant

The index from which to undo is the last at which both sides have a common name for their commands. It is never assumed.
`history.Lineage.Judge` is the only comparison. "Undone from 1" now takes evidence too: the two histories began with
different formats of the cluster, or part at index 1. All else is `UnknownHistoryError`.

## Options

| option | outcome |
| --- | --- |
| The block's epoch and branch, as they are encoded, in the proof | Chosen. Nothing is computed for a block, and both sides have one type. 50 characters, about 25 more for the first blackout, at most 512 |
| A list of numbers, each with how far it reaches | Shorter, and my first design. It lets a number stand for any lower index, but a branch may have begun earlier in another history (`TestAdmitsAcrossBlackouts`) |
| Keep to the documented 64 characters | They hold two forks in a cluster of some age |
| Forks in every proof at once | Nodes of v0.5.0 refuse the text, and a reader may fail over to one. So only blocks of format 7 have them |
| "Cannot tell" as an `EpochError` with a flag | A program that does not know the flag would still delete its state |
| Snapshots keep short proofs | Built, and undone. Ten tests compare a snapshot's position with its command's, as programs may. A bit in the stored count now says which text a block has |

A changed fork could move the index to undo from, so the new text has a checksum. After an undo the reader's own epoch may
be one that the cluster has never heard of, so the error has the position to go on from.

## What the model found

`model_test.go` draws trees of formats, restores, blackouts and rollbacks, and knows where any two histories part. Each
verdict must be that very index or unknown, and never unknown within seven forks. It found a wrong yes that v0.5.0 has too.
After a clock has gone back, one branch in 4,096 got the number just above the last. A read index has the number below
its branch's, which was then that of undone commands. `DrawAbove` now leaves a gap.

A rollback to a *later* copy can leave a reader from a read index before a block that is older than its position. A lagging
receiver would send the same block. So a Go `Subscriber` takes it only if a signed read index's forks include it.

## A reader without a proof, after a restore of the last disk

Entry [1504](../bugs/restores/1504-a-position-without-a-proof.md) says that no fix is possible, since the restored cores cannot tell two such readers
apart. A receiver can: it has delivered that index in that epoch, and already kept the block's proof. It now keeps those of the
histories that it leaves, and supplies one. If the receiver has restarted, the argument stands, and the reader is told to
undo from the fork. That stays an `EpochError`: the fork is on record, and reading again from there is always right.

## What could not go

- **The number below a branch's,** once `Threshold` and `SoleEpoch`. Stored read indexes have it, nodes of v0.5.0 judge by it, and
  programs compare it. It is now `forkNumber` and `PresentEpoch` in the one package, with no case for older formats.
- **A current read that compares only epochs waits for a command after a blackout.** A sound state and an undone one hold the same
  epoch, and the undone one is only further on, so any answer that passes the first passes the second. Only a new epoch in
  the sound reader's hands would part them, and a reader of commands gets none without a command. Forks change nothing there.
- **The process's list of undos.** `From(i)` has no room for a proof, and its documentation promises the kept epoch. Without the list,
  such a program would mix two histories after a second restore, with no error.
