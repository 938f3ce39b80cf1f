# A removed core took its workers along

**Found** by a tester. A worker first read at a core, which an operator then removed. It went on at the next core, as a guest, and hung. `await` said yes, and a retention passed it.

**Cause.** Both left out the roster's entries of a core without a seat, so as not to wait for ever. But only `retire` may take a worker out, and a test had come to require the contrary.

**Fix.** Both filters are gone. The removed core is `silent` until its workers are retired, and the error says how.

**Weighed.** To refuse the removal would let an application's name block the repair of a cluster.

**Cost.** A cluster that has removed such a core before now gets a no, and its retention waits, until that `retire`.

**Tests.** `TestARetentionWaitsForTheWorkerOfARemovedCore`. `TestAwaitWaitsForTheWorkerOfARemovedCoreUntilItIsRetired` replaces `TestAwaitWaitsForNoRemovedCore`.
