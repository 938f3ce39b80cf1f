# One flipped bit stranded all other cores

**Found by** a tester, on real processes. Three of seven cores crashed under load, and commits went on with one level core and three that voted past gaps. One bit of the last block before the crash then flipped on the level core.
The crashed cores returned. No core but the level one ever got past that block, although three had its commands as votes.

**Cause.** The crashed cores had not learned that those slots were decided, and the ballot had changed since. The late cores had the mark that proves it, and not the values. Only promises carried votes and marks
from one core to another, and none are sent while a leader stands. No core may leap while a majority has yet to cut the block.

**Fix.** If its next block is in a hole, and no core in reach offers it, a core with a gap asks those that have yet to cut the block for their slots, and for the batches. It applies them if they lead to its own mark, as it would in an election.
The others then fetch the block from it. The requests are those that every release answers.

It is safe since nothing new decides a slot: a proposal may be noted from whomever, and the trail proves the run.

| weighed | outcome |
|---|---|
| Hold an election | It would pause commits for a repair, and again each time that the votes are not there |
| Tell the marks in each status | The cores with the votes would go by another machine's mark, which is what forked a core in entry [9106](9106-the-mark-of-a-gap-outlived-its-machine.md) |

**Test.** `TestVotesBringBackADamagedBlockOfAGapWhileCommitsGoOn` fails without the fix.
