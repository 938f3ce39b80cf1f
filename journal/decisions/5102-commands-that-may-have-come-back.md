# `await` no longer calls a command undone that may have come back

## Problem

A command that was under way in a crash may be ordered again under a new epoch. `await --epoch` then gave an `EpochError`, which its caller takes
for "undone", and may answer by submitting the command again.

## Design

`Lineage.ProveCommand` calls a command undone only if it is from before the history's founding, and the restored log ended before its index. Anything else that
the forks refuse is an `UnknownHistoryError`. That includes every blackout, since a branch does not record how many commands it has taken over.

| option | outcome |
|---|---|
| Compare the block's time with the branch's number | It guesses from two clocks |
| Record in each fork how many commands it took over | The count is not known when the branch's first block is cut. It would only turn some "cannot tell" into "undone" |
| Keep the old epoch for what comes back | It mixes two histories in the second world below |

## What no design can do, for readers

Take the two worlds of entry 1504. The surviving disks end in an accept of A at index i. In the first, A was decided, and a reader applied it. In the second, B
was decided there under a higher ballot, on disks that are gone, and the reader applied B. Without a proof both readers send the same index and epoch to
the same cluster, and get one answer.

- "Go on" mixes two histories in the second world.
- "Cannot tell" breaks a promise there. The manual of v0.5.0, and today's, say that such a reader gets an `EpochError`, and is right again once it
  has undone and read on. A program that follows it has no other way to recover. A test holds that for this very position:
  `TestAStoredPositionOutlastsABlackoutThatCostsADisk`.
- So it is the `EpochError`, which says "may differ". In the first world the reader does needless work, and ends in the right state.

The same holds for a reader whose last command was lost. Its proof is one hash of all its commands, which differs in both worlds.

**Not covered by that argument:** a read index of that very moment has no hash, and could have one if ticks carried it. Its holder gets the same harmless undo.
