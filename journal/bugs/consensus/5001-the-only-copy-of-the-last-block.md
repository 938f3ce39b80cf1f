# The only copy of the last block was damaged, and nothing committed

**Found** by seed 783 of the cores' simulator with `-retentions none`, which other changes had drawn anew. Nothing was lost.

Two cores had cut block 24. One's disk was then put back to an old copy, and the other's file rotted, during a blackout. Six cores were at
block 23, and had to apply slot 27 before they could recover, since the seventh had.

**Cause.** Nothing could tell them that the slot was decided. The holder had restarted, so it had the slot only in the damaged block. They
asked to leap to a checkpoint, but none is written before a quorum has its block. The value itself was still among the votes.

**Wrong guess.** Blocks had just begun to travel in pieces, and I read that code first. This block was empty, and the rules at fault are older.

**Fix.** A promise has the trail of all that its sender has applied. [Closing a gap](../../decisions/4300-a-late-core-votes-past-its-gap.md) already takes
votes that lead to a known trail as decided. So the end of a log with a hole at this core's next block is now one more such mark.

A trail leaves out branches. So the mark counts only if all of the sender's applied slots are in blocks, and its last block is of this core's
branch. A value from before the first step has no trail, and is refused as it is for a checkpoint.

| weighed | outcome |
|---|---|
| Let the holder write a checkpoint at once | The others would leap over commands that their votes still hold |
| Take every promise's trail as a mark | It would save a fetch, and put every recovery on a path that only gaps use today |

`TestVotesBringBackABlockWhoseOnlyCopyIsDamaged` fails without the fix, without the check of the trail, and without that of the blocks.

**My first version could fork a core.** An independent review by a model showed it: a promise that was still held after a spare had replaced its
sender proved a vote which the leader had renamed meanwhile (`TestThePromiseOfAReplacedMachineProvesNoVote`). The promise must now be of the sender's
current machine. It must also be of its latest run, for a disk that comes back old. That last guard is by reasoning, and has no test.

**Not covered:** a holder that has also applied slots after its last block, or whose last block is of a later branch.
