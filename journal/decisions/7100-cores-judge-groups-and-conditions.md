# The cores judge groups and conditions

Two dispatchers raced for a route, and both were told "committed". A change of several keys could be applied in part.
A table at receivers could judge both, but losers would reach every depot, sink and archive as committed commands.
So the sequencer judges, from format 7 on, and only winners enter the stream. [7101](7101-what-the-memory-of-keys-costs.md) has the costs.

## Invariants

- The table follows from blocks alone. Installing judges nothing: a mark without its commands has lost.
- A verdict depends on no clock, branch or cache.
- A group lies in one batch, and so in one block. If its first number is used, its tail is not committed.
- Nothing wins whose position is below the memory's floor or beyond the next index.

## A batch that outlives its history

The core that takes a group checks that its position is of this history. The first design ended there, and was wrong.
The batch can live on at a core that is behind while old copies of the other disks are put back. The caller has read a value at
index 100, which is undone. The new history passes 105 with other keys, and "unchanged since 105" wins on a value that never was.
A restore is safe, since it changes every client's id. A rollback keeps the ids.

| option | why not |
|---|---|
| Compare the position's epoch in the sequencer | After a plain blackout a leader may give an acknowledged slot another branch. Its verdict would flip |
| Remember a hash for each index, or each block, of the window | Up to 2 MB more in every checkpoint, also with few keys |
| Remember the latest blocks' trails, and reject what names an older one | A lagging core would reject a condition that holds |
| **The same, but drop the attempt** | Chosen |

A condition carries the number and the trail of the core's last block. The trail hashes all decided values but for their branches.
The table has the last 4,096 trails, 32 KB. Without a match the attempt is `Early` and uses no number, as if its batch were lost. The client
sends it again, and the position is checked anew. The price: a core that stays over 4,096 blocks behind gets no condition through.

With the comparison of trails taken out, the simulator shows the wrong win at seed 39.

## Digests and sums

- The digest under each of a group's numbers covers all its commands, the place among them, and the condition's index and keys. Had it covered
  the command alone, a conditional repeat of a plain command would be acknowledged, though its condition never held. Now the sequencer gives the first
  verdict, and the digests differ. Whether the position was foreign is left out, since two cores may see that differently.
- A session's sum takes each command's own digest, won or lost. A process that resumes knows its commands, but neither the verdicts nor the positions that its
  predecessor had read. So a conditional mark has 8 bytes for each command. Two marks, one for each verdict, would spare winners
  those, but would cut the batch at every group, and a block could no longer point to one stretch of it.
- The sum then hides a rejection, so the table has each client's last rejected number.
- The caches were swept by the growth of the index. Losers take none, and could have filled them. Sweeps now count numbers.

Of 1,000 racers with 1 KB each, one wins, and a loser leaves under 30 bytes.

## Checks

`TestGroupsAgainstAModel` has one sequencer apply, one install and one start from each checkpoint, against a model that remembers
everything: 18,315 submits and 47,856 repeated numbers. `TestGroupSeeds` checks each verdict and hint against the whole stream under faults, and orders
the first history's attempts again after a rollback. It catches four planted defects, at seeds 4, 5, 7 and 39. It has its own seeds, so `TestSeeds` sends what it did.

Its first 900 seeds failed five times, all in the simulator. Four were in the new rollback. In seed 262 a core moved and then left before the
move's answer came, and the check took the empty seat for a false grant. It now looks for the address in all lists.
