# An outage reorders the waiters for a lease

**Found by** an independent test of the clients, by a model.

**How it showed.** Two of three cores were down for 12 s, in which a lease ended. A caller who first asked during the
outage got the name before two who had waited.

**Cause.** Lease time runs through the outage, so the turns pass while nobody can take one.

**Fix.** None yet. Turns would have to count from the first command after the lease's end. That changes verdicts, on
which old and new replicas must agree, so it needs a new format, and replicas must be told each block's. Holding calls
back at each client cannot order those of different processes, and the first command of anybody deletes the line.

**Test.** `TestAnOutageKeepsTheLine`, marked as expected to fail.
