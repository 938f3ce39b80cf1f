# A leap that hides no undo

## Problem

A position is checked against the block at its index. When that is trimmed, only the snapshot's branch is left, which knew its parent alone.
An older position passed unchecked, so a reader loaded a snapshot and never heard that its effects were undone.

## Options

| option | fails when |
| --- | --- |
| A hash in the position | There is nothing left to compare it with |
| Refuse all that the snapshot's parent does not prove | A depot is away for two blackouts and a trim, and must undo everything |
| All forks, in the checkpoint and in ticks | The list has no bound, and a `Subscriber` sees no ticks |
| The last eight forks in `Branch`, and an error beyond them | Chosen |

A branch already travels in blocks, ticks, checkpoints and a snapshot's chunks, so no message or file needed a field. A fork adds about 11 bytes to a header,
from the second blackout on, and never more than seven do. The forks also tell a reader that is several branches behind exactly where to undo from.

A core of format 2 may have cut a block that an upgraded one cuts again. So a branch that begins in a block of that format recalls no forks, and the two headers agree.
