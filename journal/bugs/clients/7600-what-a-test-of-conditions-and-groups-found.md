# What a test of conditions and groups found

The cores' verdicts held. All four finds were at the edges, where older parts had not heard of groups.

## Finds

1. **A snapshot could end within a group.** `publish --index 2` was accepted amid a group of indexes 1 to 3, so a new reader loaded
   half of it. Replicas never do that, but an application that publishes after any command does. The core now refuses it with
   the check that a restore uses, and names both ends. It reads that block anyway, for its proof. A core that cannot read the
   block, as during a repair, still takes the snapshot unchecked.
2. **`submit --session` of v0.5.0 took rejected commands for committed.** After a group `g h` had lost, the old program with the
   input `g h i` skipped two, committed `i`, and exited 0. The session's sum covers rejected commands, and that program does not read
   `last_rejected`. The sum now travels XORed with that number, so the old program says that the session has other commands.
   A sum without the rejected commands would have kept this version from comparing a rejected run's input.
   An old application that skips by `LastSeq` alone, without `CheckCommitted`, cannot be helped.
3. **A repeated flag silently narrowed a condition.** With `--unchanged-since` twice, as after two reads, only the last counted, and a
   group won whose key had changed since the first. `--together --key k --key l a b` put both commands under `l`. Both are refused now.
   The first try was a parser's hook on the flags' struct. It never ran, since another embedded struct has a method of that name.
4. **`tail --json | submit --json` takes groups apart.** Only the manual was changed. To regroup by itself, `submit` would have to tell a
   group that a key filter has thinned from one that was cut short, and it would fail after a restore to before `finalize`.

## What held

One run of 70 s on five real cores and a receiver, on a busy machine. Six Go clients pipelined plain commands and groups of up to 120
commands and 1 MiB, with positions from a live subscription, a quarter of them old. Meanwhile a core was killed 8 times, paused 4 times
and emptied once, and all were killed twice. Each result was then checked against the stream of 560,611 commands.

| checked | count | wrong |
|---|---|---|
| Committed submits: whole, consecutive, with no key changed since the position | 92,534 | 0 |
| Of those, with a position 250,000 to 262,144 back | 116 | 0 |
| Losers: not delivered, and with a changed key or a stream past the window | 23,835 | 0 |
| Repeats over HTTP at any core that got a verdict | 571 | 0 |
| Repeats with a command more, without the first, or without the condition: a conflict | 256 | 0 |
| Pages with small limits, half of them with a key filter: none ends within a group | 600 | 0 |

All five cores, and a reader with a key filter, gave the same commands and group ends.

By hand: cores of v0.5.0, and new ones before `finalize`, refuse a group. One commits right after `finalize`, and old readers stop before it.
Of 17 mistyped or impossible positions none hung. After old disks are put back an undone position loses, with or without its proof,
and a kept one and a read index win: `TestAfterOldDisksArePutBackOnlyAKeptPositionWins`.

An archive keeps group ends, a restore from it refuses an index within a group, and a trim keeps a group whole. A session's rejection outlasts a trim.

Not tried: a repeat by number after a trim, `finalize` or a roll under load, and a client that stalls others.
