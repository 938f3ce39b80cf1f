# What a signature cannot settle

[Signed histories](0930-signed-histories.md) were meant to delete most of `paxos/founding.go`, `core/epoch.go` and `core/place.go`. They deleted the rules for rivals. This is why the rest stays, and three bugs in it.

| code | why a manifest does not replace it |
| --- | --- |
| The pledges in `founding.go` | A signed folder can be copied and started twice, and `format` has its signature in the credentials. Only a number that is drawn at the founding, by logs that pledge once, tells such histories apart |
| `epoch.go` | It has no rule left. It withholds readers, and tells an operator what a core waits for |
| Asking for an address in `place.go` | `init` is given names and no addresses, so the first manifest has none, and `cores move` signs nothing. An empty core can learn its port only from the others. Requiring `listen` would delete the file, and break configurations that work |

## A founder's port

A founder that missed the first change of the cores took the address at its place in `cores`, whose order no longer meant anything. Waiting for an answer lost: after a plain blackout all founders would wait for each other.
Now it keeps its last address until a core tells it another. It goes by its place only if no address of its last run is still configured, since then nobody could tell it.

## A spent signature

Drafts took each other's highest manifest. A draft left from an earlier restore of the same backup thus founded a second history, without the operator's consent or the revocations.
It cannot know that its manifest is spent. Naming the logs' ids in the manifest lost, since `restore --authority` signs for one folder at a time. Now only drafts that the authority has signed for share manifests. So `--authority` on one core no longer does for all.

## An undone branch

[Entry 951](../bugs/restores/0951-back-into-an-undone-branch.md) left a receiver that joined afresh free to meet the undone branch again. The cause was wider: one old tick with a higher branch number moved any receiver, also one that had never been in that branch.

| option | why not |
| --- | --- |
| Note the branch that was left | A neighbor that replays ticks could then have the true branch noted |
| Never leave a branch that still ticks | Such a neighbor could then keep a receiver in the undone one |
| **Take a core's word, or wait until the rival's ticks have kept pace with the clock for 3 s** | A receiver that reaches no core follows a rollback 3 s later. A branch that recalls the receiver's own is still followed at once |

## A stalled founding that was the simulator's

Seed 100249 never founded after two spares had come first, and the spares' logic was suspected. The drafts held three different manifests of the first rank:
the simulator made that one from each core's list, spares included. The real one is in the credentials, names no core, and is the same for all. With that one the seed passes at d12041e, where it failed.
