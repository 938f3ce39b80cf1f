# A token lets only one copy of an archive go on

## Problem

A clone of a volume has every mark of its original. Its writer could let the cores delete commands that only it had, even while the
original was written too. With two followers, each deletion went by whichever answered first. The original's writer then met a gap and
was offered `--accept-gaps`, with no word of another copy. [4052](4052-copies-and-clones-of-an-archive.md) set a token aside because the
marked tests would still fail. That was the wrong measure: in those tests the original is never written again, and a real one mostly is.

## Invariant

The cores take a writer's word only from the one line of copies that has had every token.

The log names a token, and the store has it as an empty object. A writer that finds it stores a new one, has the log exchange the two, and
deletes the old ones. It does so in each run, every 10 s while it follows, and just before each word that lets the cores delete commands or
snapshots. The exchange is a compare-and-swap, so of two copies one wins. The other is refused before it is written, and `--register` does not help it.
A follower's clone is thus out of date within about 10 s, also in an idle stream.

## Options

| option | outcome |
|---|---|
| The reported index as the token | It needs no format, and serves until `finalize`. But equal copies report equal indexes, and an idle stream does not move it |
| A random token alone | A restore takes the log's token back, and the archive would be refused. Voiding the token then would let a stale clone win after each blackout |
| **An epoch, a count and random text** | A higher rank passes too, since it is stored only after the log's token was found. A loser's offer has the winner's rank, and no more |
| The token inside the three calls that report | No further log entry, but three calls to change. One exchange in 10 s costs little |
| Refuse a stale copy at another place too | A move copies an archive while its follower runs, so it is nearly always stale. That stays a move, which takes `--register` |

**Cost.** A store that was put back looks like a stale clone, so a new writer needs `--replace` once. A writer that has kept running knows the
log's token as its own, and mends the store as before. My first version held a mutex across the exchange, which hangs virtual time.

## What no design can do

Let a store be written, and then left alone. In one world its writer runs again. In the other, a clone of it is written, at the same
path, with the same credentials, on the same machine or a clone of that. Every object, every stamp and every message is the same in both.
The first must release commands, or no retention beside an archive works. So the second does. The two marked tests are exactly this pair.

While two copies are equal, neither is "the archive" more than the other. The first to be written becomes it, and has every command that the cores
delete. Data is lost only if somebody then discards that copy. The other one's writer says so.

**Not covered by that argument:** until `finalize` there is no token, since a core of v0.5.0 could not replay the exchange, and its writers pass none.
A new writer is then refused only if its store has never reached the last report, so two copies that start level can both go on.
And a restore to before a clone was made lets that clone pass once more, if it is the first to be written.
