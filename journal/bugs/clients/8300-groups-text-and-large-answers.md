# Six small faults around groups and the view

Each has a test that failed without its fix.

## A snapshot within a group that cannot be read

A block that the log could not give passed for one without groups. So with one damaged byte, a core took a snapshot that held a part of a group.
The core now answers `UNAVAILABLE`, and the publisher asks another.

Refusing every unread block was too much. A snapshot just before the trim point is allowed, and one at the end of lost commands is what gets readers past them.
Both are a block's end, which no group spans, and the log knows them without the block. A log before format 7 has no groups. A refusal that every core would give,
such as "trimmed", still comes first. Tests: `TestNoSnapshotEndsWithinAGroupThatCannotBeRead`, `TestASnapshotMayEndWithATrimmedGroupButNotWithinIt`.

The first fix also refused any other index that the core had trimmed. Seeds 123 and 258 of the simulator failed, and a rule that allowed the refusal was the wrong answer:
`TestNoBackupLacksTheLogAfterASnapshotWhileAnotherCoreHasIt` failed too. A core lacks more than the decided trims only if it trimmed alone, up to format 4, when there were no groups.
Whatever else is trimmed, the cores refuse as such. So a trimmed block needs no check, and both tests stand as they were.

## `submit --json` split groups

It ignored `group_end`. Refusing any such line was shorter, but would have made an export with groups useless after a restore. It now holds a group's lines until the last, and pipelines
them as one group. A gap or an early end stops it before any of that group is sent. A line does not name its group's start, so missing first lines cannot be seen.
Test: `TestSubmitKeepsTheGroupsThatTailPrints`.

## U+FFFD in keys

The view was suspected, wrongly. No key that is not UTF-8 can be committed, and the view keeps bytes as they are. The parser of flags passes each plain string through JSON.
So `get $'\xfc'` answered for the key U+FFFD, and `--latest`, `--key` and `--allow` took another prefix. Passing the bytes on would need a check behind every flag,
so the parser now refuses them. Commands as arguments stay any bytes. Test: `TestAnArgumentThatIsNotUTF8NamesNoOtherKey`.

## Large answers of `Get`

A plain budget would let a few stalled callers block the rest. The subscriptions' outlets already solve that, so `Get` uses them. It first reads up to 32 KiB. If there is more, it drops that,
waits for one of four places, and reads again. The place is free once the answer is in the outlet, which moves to a temporary file what waits too long.

100 callers over JSON stalled, and 100 of Go then read, with 3 MiB each. These are the receiver's peaks in MiB, on four busy processors:

| | `GOMAXPROCS` 2 | 4 | 24 |
|---|---|---|---|
| before | 1,263 | | |
| outlets | 219, 223, 226 | | 371, 377, 378, 402 |
| and a JSON codec that appends to Connect's buffers | 180, 198 | 270, 272 | 345, 381 |

The last row changes every service for little, and was dropped. By reading, the growth with threads is Connect's `sync.Pool`, which keeps a buffer of up to 8 MiB for each.
Avoiding it takes a writer of our own for three protocols. So the known issue stays for more than two processors. Not measured: many different large keys that must come from the disk,
whose blocks are loaded before their size is known. Test: `TestLargeGetsThatStallHoldUpNobodyAndFitOnTwoProcessors`.

## The examples and the wider publisher

The Node and Java examples repeated every `ABORTED` of `SubmitService`. That of `Open` says that the turn has changed, so no repeat succeeds. They now throw it. Node also parsed
its key for each connection. Tests: `TestExamplesDoNotRepeatAnAbortedOpen`, `TestTheNodeExampleMakesNoTLSContextForAConnection`.

A publisher with more prefixes than the newest snapshot needs a later command. It looked every 2 s, with a read index and a chunk each time. It now waits for its replica to move,
for a period at most. So in a quiet stream it notices a withdrawal only then, as any other publisher does. Test: `TestAWiderPublisherRestsUntilACommandOfAnyKey`.
