# Three places dropped a position's evidence

**Found by** an independent test of [4200](../../decisions/4200-a-proof-carries-its-forks.md), by a model. It ran real programs through random restores,
blackouts, rollbacks, formats, trims and the roll from v0.5.0, and held each answer about a stored position against a list of all
commands. No reader mixed two histories, or was told to undo too little. The comparison of forks held. Its callers did not always.

| where | what happened | cause | fix |
| --- | --- | --- | --- |
| Publishing | After `restore --until-index`, the state at the last command got "cannot tell" with its proof, and was taken without. v0.5.0 said to undo everything | The restore cuts the block short and keeps its trail. Publishing compared the counts too, and readers only the trails | Compare the trails |
| `SubscribeUpdates` | After lease time was taken back, the position in the `EpochError` got "cannot tell" from a second restore | That error was built by hand, from an index and an epoch | It has the reader's last position |
| `Locate` | Its position got "cannot tell" after a blackout and a restore | It had no proof, although the lineage was at hand | It has a read index's kind of proof |

## The needless undo that stays

The last commands before a crash that costs disks can come back under a new epoch. A reader without a proof of them is told to undo
them, as is one from a read index of that moment, and `await --epoch` calls them undone. Real cores showed it in the first
restore from a last disk, and in the third blackout with one empty disk.

The argument of [1504](1504-a-position-without-a-proof.md) holds: a reader of the same commands and one of others make the same call.
But it only rules out "go on", so the answers were weighed again:

| option | why not |
| --- | --- |
| "Cannot tell" | The cores cannot tell such a crash from a rollback. So every reader without a proof would rebuild after each of those, where it now undoes a few commands |
| A read index with the trail of its last block | The cores may know the index before they have cut that block. It would not help `await` or a bare position |
| `await` takes a proof | An acknowledgment has none to give it |

So it is a known issue, with a marked test. To undo and read again is always right. To submit again on `await`'s word is not, and its
documentation now says so.
