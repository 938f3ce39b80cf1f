# A change of format that rolls

## Problem

All changes of format so far stopped the fleet. [Entry 900](0900-format-5.md) made the format a fact on paper, but nothing could raise it.
Reading each decoder as an old program would meet a format 6 showed worse:

| old program | would have |
| --- | --- |
| A receiver | skipped frames of an unknown kind, as it should, and so starved itself and its children without a word |
| A Go reader | decoded the body by the rules of 5, whatever the header said |
| `verify`, and an archive's writer | called an object of a later version damaged, which is the writer's cue to replace it |
| A core | found version 5 in `meta`, and unknown items in the segments |

## Choices

Only the left column was built.

| question | taken | lost, and why |
| --- | --- | --- |
| Batches that are under way at the change | Decoders take every format at all times, and only writers ask which is in force | Dropping them, as the step to 5 does. That relies on every core having restarted |
| How a receiver learns | A field in the signed tick, which cores send on every new connection | The header of a piece: that would freeze the piece's framing for ever. A new ALPN name: every link would have to be dialed again at the change |
| What an old receiver then does | It leaves the overlay, and the daemon exits | Relaying blindly works only for formats that leave the wire alone |
| When a folder changes its version | Just before its first block of the format, with one more sync | At the first start, as up to 5, which leaves no way back |
| Who checks the fleet | `finalize`, from statuses | The cores, from a fact for each node. A roll would make thousands of motions, and a node can be downgraded a moment after any check. So the old program must be safe in any case |
| An old core | One that runs is a refusal that `--yes` does not lift | Stopping it with the others could take the majority |
| An archive's writer | Its reports say what it reads | Asking the open calls would miss one that runs from a timer |

`finalize` decides a barrier after its motion. Otherwise an idle cluster has no block of the new format, and no tick says so.
A core that lags signs ticks of the old format with newer stamps, so a receiver keeps the first tick that was too late for it.

## The proof

The build tag `trialformat` adds a format 6, which renumbers the entries of blocks, the frames of pieces and the items of blocks on disk, and raises the versions of folders and objects.
That is the least that no release can read, and it needs two identity functions in the release. Patching the source in a test, as planted defects do, would need none, but breaks whenever a line moves.

`internal/rolling` rolls seven cores, six receivers and an archive's writer forward, back and forward, finalizes, restarts a core and a receiver, and refills a core. Each receiver and the archive must have just what was acknowledged.

| where | commands a second | longest gap between commits, ms | longest from commit to delivery, ms |
| --- | --- | --- | --- |
| 32 processors, with a load average over 200 from other work | 4,000 | 73, 65, 59, 40 | 245, 496, 447, 274 |
| The same | 1,000 | 57, 45 | 347, 262 |
| Two of those processors | 1,000 | 104 | 594 |

A reader waits at its own receiver, so its figure includes that restart. No handover had to be changed for these.

Five guards were taken out in turn, such as that a core writes only the format in force. The tests caught four. The fifth let `verify` call a later object damaged, and passed,
since its message still named the cause. They now also refuse that word.

## Left open

- The trial changes no rule of replicated state. A format that changes leases must first hand a block's format to `replica`.
- `finalize` cannot know of a reader that is neither connected nor named, nor of an unregistered archive.
