# A guest that no node counts

**Found by** an independent test of `await`, by a model. A worker's first address was down at its first start. It read at the second and hung, and `await` said yes.

**Cause.** A standby leaves a guest to its own node, which had never heard of it.

**Invariant.** A guest is counted by some node that has answered, or has applied the command, or prevents a yes.

**Fix.** Each answer lists the workers that it counts and the guests that it has, by holder and `instance`. A guest that nobody counts has no known zone, so all zones are asked.
A yes also waits up to a second for a core that is not on record as missing. The Python example now reports to its standby too.

**Tests.** `TestAwaitMissesAWorkerThatHasOnlyReadAtAStandby`, `TestAGuestThatNoNodeCountsIsInEveryZone`.

**Cost.** An `await` for one zone costs as much as one for all. A guest that streams and never reports to its standby holds up every zone while its own node is down.

## Left open: a guest that has ended

| option | verdict |
| --- | --- |
| The standby misses it | An application that starts before its receiver, and is then restarted, would leave the standby `unattended` until a `retire`. It also breaks the promise that a standby misses nobody |
| The guest names its own node | It knows only an address, which is `localhost` at every depot. It learns the node's name at the first connection, which is what never happened |
| Any later worker with its credentials ends the doubt | Depots may share credentials, so that is a guess |

Nothing tells where that worker is to come back, so it stands like one that has never run. `TestAwaitMissesAWorkerThatEndedBeforeItReachedItsFirstAddress` is marked.

An independent test of this change, by a model, showed three guests that were dropped while they lived. One that is busy with a page now counts while its connection answers (`TestASilentGuestCountsWhileItHoldsItsLine`).
One that is paused for 30 s, or whose standby hangs, is still dropped. It looks like one whose machine has died, and to keep that one would hold up `await` after its restart at its own node.
