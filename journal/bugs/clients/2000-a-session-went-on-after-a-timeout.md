# A session went on after a timeout (W23)

**Found by** an independent test of the clients, by a model.

**How it showed.** A `Submit` timed out while the cores were paused, and the application tried again on the same client.
The command was committed twice, and the next process skipped one, since `LastSeq` had counted both.

**Cause.** Only a refusal stopped a session. A command that ends as unknown keeps its number, so its retry took the
next.

**Fix.** Once a caller has been given any error for a command of a session, the client takes no more. That covers an
expired answer too. Commands that were queued before keep their numbers, and go on.

**Test.** `TestASessionTakesNoCommandAfterATimeout`.

**Cost.** A session must be opened again after a timeout, as its reference always said.

**The same elsewhere.** A test by a model found that `Replica.Submit` waits by itself, so its timeout did not stop the
session. It does now. The reverse held for `Hold`, which stopped a session by cancelling a renewal as its work ended. A
lease request that is given up no longer does. `TestAFailedSubmitStopsASessionUnlessItIsALeaseRequest`.
