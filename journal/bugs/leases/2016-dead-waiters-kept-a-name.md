# Dead waiters kept a name (H31)

**Found by** an independent test of the clients, by a model.

**How it showed.** A waiter's machine died, and the service took the lease for it, for ten minutes. And after a pause of
the cores, a Go waiter that died had a free name kept for 40 s.

**Cause.** The service took an open connection for a live caller. The Go client asked for a turn of twice its last
verdict's delay, which was the pause.

**Fix.** The service has the system probe a waiter's connection each second, and submits for it only if its machine has
answered within 2 s. The client counts a delay only if a request made after it has met it again.

**Test.** `TestAWaiterWhoseMachineHasDiedGetsNoLease` and `TestOnlyALastingLagLengthensADeadWaitersTurn`.

**Weighed and lost.** A short first grant, which the waiter must renew, would also cover a proxy that answers for a dead
caller. But it gives callers less than the time that they asked for. Ending a silent call would cost a live waiter its
place at every hiccup.

**Limit.** A waiter that dies within 2 s of its turn is a holder that has died.
