# The Node example stayed with a hung receiver (H30)

**Found by** an independent test of the clients, by a model.

**How it showed.** Two subscriptions shared a client with two receivers. The first receiver hung, and neither went on at
the second.

**Cause.** Each failed call turned the shared list by one, so two failures turned it back.

**Fix.** A call puts last the node at which it failed.

**Test.** `TestNodeClientsCallsLeaveAFailedReceiverTogether`.
