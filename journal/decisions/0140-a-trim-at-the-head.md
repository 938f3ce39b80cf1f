# A trim at the head

## The problem

After a snapshot and a trim up to it on a quiet stream, receivers that had every command got nothing more, and no error. A block
lies in one lane, so the other three lanes' cursors stood up to three blocks behind the reader. A core offers only from its first
block, so it sent those lanes away, and nobody else was fed.

## Options

| option | result |
| --- | --- |
| A core accepts cursors up to three blocks before its first | Not built. It cannot tell whether the trimmed blocks had a piece in that lane, so it would have to say so in a signed layout that it no longer has |
| **A cursor never stands before the first block that is not whole** | Kept. Three lines, and what a node asks for is then only what it lacks |

The same kind had a second form, found by reading: a reader whose next blocks hold no command and are trimmed. Its index is still
there, so it got no `TrimmedError`, and its block never came. It now looks its index up again.

## Was it the stall after blackouts in entry 109?

Probably not. Only that entry's account was kept, not the record. Those readers stopped 5 and 7 s after the cores voted again, at 1,500
commands a second, and went on by themselves. This fault needs a trim within three blocks of the head, which at that rate is 60 ms
wide, and it does not end by itself.
