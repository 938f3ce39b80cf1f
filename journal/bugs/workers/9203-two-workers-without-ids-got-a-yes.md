# Two workers without ids got a yes

**Found** by a review of the tests. Three strict tests of v0.5.0 had been deleted, and each got a wrong yes. A tester showed one of them on real processes.

**Cause.** [5200](../../decisions/5200-what-can-be-known-of-workers-without-ids.md) is right that a repeated page may be one process or two, but chose the yes. And it had stopped looking at connections,
which do tell the usual retry from a second process.

**Invariant.** Where two processes may be at work, the answer is no and the retention holds.

| the calls | now |
|---|---|
| A page is asked for again on its own connection | One process |
| The same on another, after a connection that had carried several calls has ended | A retry, or a restart |
| The same on another within 5 s, in any other case | Shared |
| Without an instance: part of a page is asked for again on another connection | Shared |
| Without an instance: another connection goes on from the page's end | The earlier position holds for 5 s |
| A poller is silent after a page and keeps its connection, while another instance works on another | Shared, as the manual already said |

The last row is kin that no test had. Another: a position that `await` held back was not held for the retention, which now gets it as `needed_index`.

**Weighed.** To let a retry pass within a second would keep every earlier test, and the wrong yes for two that start together.
Half a page on a new connection under one instance keeps its yes: a script that takes one command for each call does that in plain use.

**Cost.** A lone worker without an id that dials for each call, and asks for a whole page again, needs a `retire`, as in v0.5.0. `TestAwaitCountsAWorkerThatAsksForAPageAgainOnce` is marked again, and its twin is strict.
One that dials for each call and gives no instance gets each yes 5.5 s late. Programs in Go, and workers with ids, pay nothing.

**Tests.** `TestAwaitMissesTheSlowerOfTwoWorkersWithoutAnInstance`, `TestAwaitMissesAWorkerWithoutAnInstanceThatIsStuckFromItsStart` and `TestADeadWorkerIsMissedBesideOneThatLooksAlike` are back.
New: `TestAwaitMissesAPollerThatIsStuckInAPageBesideAnother`, `TestALoneWorkerThatAsksForAPageAgainKeepsItsYes`. `TestNoWorkerWithoutAnIDIsPassed` plays scenes that had come to run only with ids.
