# The third independent check

The fixes for wrong answers were tried from outside, on real processes, by a check that had no part in writing them.

## Drills

[The audit](0085-independent-check.md) had passed over three faults, since its own load and faults hide them: its trims stay behind the readers, it
copied disks at rest, and it judged leases by the stream's time. They could have become further faults of a run. But each needs a quiet stream or all
cores at once, and a failure should name its routine, so each is a drill with a cluster of its own.

| drill | at f31d17d | now |
| --- | --- | --- |
| `trim` | A receiver's reader got nothing for 90 s, in the first round, with 5 and with 7 cores | Held in 9 rounds |
| `copies` | Readers got no error, or undid too little, with 5 and with 7 cores | Held in 8 rounds |
| `pause` | 10 overlaps of up to 745 ms in 5 rounds, and 34 tokens that fell or came again | Held |

**A wrong guess:** that pausing all cores together would show two holders. Four rounds showed only repeated tokens. The leader has to stop first and wake
first, and the callers have to be its own clients.

## A blackout ended every reader

After [the fix for copies](../decisions/0125-a-position-proves-its-history.md), the audit failed in 2 runs of 2, and in its test. A blackout that also cost three disks gave the last commands a new epoch.
They were the same commands, but every reader, replica and lease holder at the head ended with an `EpochError`. The cluster is meant to survive that fault.

| option | verdict |
| --- | --- |
| Excuse the error in the audit | Thousands of depots would rebuild their state for nothing |
| Keep the epoch when disks are lost | The disks look like old copies, so this brings the first fault back |
| A hash in each position | It would help stored positions too, but changes every application's stored state. Not built |
| A running subscription seeks its last header in the new history | Chosen. The header's trail is already a hash of all values before it, without their branches |

The search ends at the first block that is later than the one sought, so a true error comes about as soon as before. A reader that starts from a bare position in those
commands still gets the error, as each JSON `Read` does.

**The audit is looser in that one point.** It used to fail on any index that was read in two epochs. It now allows a stretch that was ordered within 2 s, and the error for
a position in it, provided that the cores give that command a later epoch. The commands must be the same. A reader that follows a receiver may never get the error.
The first three runs after the change each met a renaming, of 3, 3 and 75 commands, and held.

## Other findings

| found | now |
| --- | --- |
| After an upgrade, a replaced core served what f31d17d had trimmed | Fixed |
| A backup lacked revocations that were made without a majority, or by f31d17d | It holds the core's file of them |
| Withdrawing a snapshot after a trim left a line from which no depot could start, and status found all well | It warns |
| After `vouch` for old copies, readers undo too little | Left: it breaks the condition on `vouch` |
| A core that missed a withdrawal or a trim serves the old data until it hears another. A receiver serves trimmed commands from its cache | Left |
| A snapshot that loads without an error is believed, even `{}` | Left: only its application could tell |
| By reading only: a snapshot that is published in the last moment before such a blackout may keep the old epoch, and its loaders then get the error until there is a newer one | Left |

These held: 16 rollbacks with 1, 3 and 5 cores, also to copies of f31d17d, with an empty disk and with further blackouts; 36 random moves among copies and backups, with
every lost history judged after each; 25 races of seven publishers; 119 spells of `Hold` under pauses, blackouts, trims and slow snapshots; leases and snapshots of f31d17d
across the upgrade; and a disk that only the next snapshot could free.
