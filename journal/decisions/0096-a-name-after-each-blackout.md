# A name after each blackout

## Problem

Copies of most data folders that are put back after a reboot look exactly like a blackout. So do backups by the first release, which bear no
sign. The cores went on in the old epoch, and a reader past the copies' end got other commands at the same indexes, with no error. Receivers
that had lived through it served the old ones, and status was content.

## Options

None was timed: they differ in what they get wrong. Only the last was built.

| option | fails when |
| --- | --- |
| Keep the files' inodes or birth times in `meta` | The copy is a disk snapshot, or of the first release. And a folder that is moved counts as lost |
| Receivers refuse a head that is lower than one they have seen | The receiver has restarted too, or the reader was away |
| Found a new epoch after each blackout | A reader is away for two: an epoch knows only its parent. And all 2,500 receivers drop their neighbors and blocks after each |
| The same, with the whole line of epochs in ticks | The line has no bound, and a `Subscriber` sees blocks, not ticks |
| A branch in each block's header | Chosen |

The wrong guess had been that a position must be checked against the present. It can be checked against the block at its own index, which the
reader is about to get anyway. A command keeps the number of the branch in which it was committed, so that number and the index identify
all commands before it, as in Raft. A header names its branch, where that began, and the branch of the command before. That is 1 byte until the
first blackout, and about 20 from then on.

## Details that mattered

- **Who draws.** Any core that recovers without a majority of proven disks, and `vouch`. The first recovery of an epoch does not. Statuses spread
  the highest number and the voter's record keeps it, so a leader that survived, or a restart before the first block, cannot lose it.
- **Empty blocks name no position.** Otherwise two blackouts in an idle stream would give one index three valid names.
- **Receivers keep their blocks and neighbors** if the new branch goes on from their head, which it does after a plain blackout.
- **A snapshot's epoch** is that of its last command. Cores look it up in the log, and sign it into the chunks.
- **A running client** must outlast a plain blackout, so the cores cannot forget it as after a restore. If its acknowledged commands are lost, all that it
  sends is early, which it took for an old verdict, for ever. It now asks with a probe, and ends with `ErrForgotten`.
- The audit had given one epoch with every index. It now gives each command's own, and checks that all readers agree on it.

## What is left

- A new leader must propose again what the copies hold as accepted, under the old branch. If the copies were made in the instant of a
  takeover, the lost history may have decided those slots otherwise. A new name for them would give false errors after every plain blackout.
- Where the history has never heard of the reader's branch, the error says to undo from index 1. That is too much, but not wrong.
- A reader that leaps by a snapshot is checked only against the snapshot's branch. Its state is replaced, but it may not hear that effects
  from two branches ago were undone.
