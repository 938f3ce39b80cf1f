# A proof in each position

## Problem

An index and an epoch [err both ways](0125-a-position-proves-its-history.md). A blackout that also costs a disk gives the last commands a new epoch, so a stored
position and each JSON `Read` got a false `EpochError`: five of six audit runs had such a renaming. And after a `vouch` for old copies, other commands keep the old
epoch, so readers undid too little. Leaving the hash out was a wrong guess: the false errors come from faults that the cluster is meant to survive.

## Options

None was timed. They differ in what they get wrong, and only the last was built.

| option | fails when |
| --- | --- |
| A chain hash of each command | Every reader hashes every command, and blocks need a new field |
| The block's trail alone, as a number | The new history is shorter: nothing says that the block will never come. A program that moves `Index` by hand gets a false error |
| Check the proof only when the epoch is refused | After `vouch`, the epoch passes |
| Give up the search after ten seconds, as running subscriptions did | A slow node gives a false error, and a `Read`, which waits two seconds, never gets the true one |
| A text that names the last command's block: extent, time and trail | Chosen |

## How

The trail was in the header already, so commands and blocks cost what they did. A reader builds one text of about 26 bytes for each block. A subscription reads one
block more when it starts at a block's boundary. The extent lets a proof be ignored beside an index that it is not for, so programs that edit a position work as before.

When the epoch is refused, the search starts at the newest fork. It ends at the block with that index, or at the first with a later time. If the clocks have gone back, it
ends once the history has been idle for ten seconds. A `Subscriber` gives the proof to its node, and checks the signed block itself as well.

A refused proof says that the histories differ, but not where. The fork says that, unless it rests on a `vouch`: then the reader undoes from index 1.

A `Read` page spans blocks. A proof in each command would add 37 bytes to its JSON, so only those of earlier blocks have their own.
A snapshot keeps the proof in the facts, and its chunks' headers carry it under a core's signature. Ticks need none.

## What is left

- The block of the last command may be trimmed. The epoch then decides alone, as for a bare position.
- After a `vouch` for old copies, a subscription that runs on, or a receiver's cache, is not checked if it ends among the copies' undecided proposals. Blocks do not name the one before.
- A `vouch` that is followed by a blackout before any command leaves no fork of its own, so the reader is told to undo from the copies' end.
