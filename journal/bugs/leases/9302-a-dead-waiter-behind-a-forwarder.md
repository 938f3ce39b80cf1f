# A dead waiter behind a forwarder got the lease

**Found by** a tester, on real processes. A caller waited at a lease service through a TCP forwarder, and its machine lost power. The service took the name for it, with its time to live of ten minutes.

**Cause.** The service took an answer to a TCP keepalive for a sign of life, and the forwarder gives those. Silence shows a death, but an answer shows nothing.

**Fix.** Only a call shows that its caller lives. A request that the service makes after a wait, over 2 s after the call came, asks for two turns at most: one for the grant to reach the caller, and one for its
renewal. That is 4 s unless verdicts are slow. `safeFor` says so. The manual has always told a caller to renew after a wait, before it begins, and that renewal sets the whole time to live.

| other options, only reasoned | why not |
|---|---|
| Ask the caller before its turn | HTTP/1.1 has nothing that a client must answer, and Go's server sends HTTP/2's pings only by a timer for all connections |
| End the call when its turn comes, so that the repeat takes the name | A call without an id would lose its place, and the manual's own example would fail |
| Grant the whole time, and release it if no renewal comes | The caller has been told `safeFor`, and may live |
| Grant the whole time, and shorten it before the answer | A repeat at another service may have been told the longer time |

**Cost.** A caller who skips that renewal loses its lease after 4 s. If it also ignores `safeFor`, only its token fences it. An outage between the grant and the renewal can end the attempt, and the caller then starts a new one at the end of the line.

**Still open.** Each such dead waiter costs its own 4 s, where the manual promises 2 s for all. The service answers the roll call for them, since it cannot tell them from live callers whose calls are as old.
`TestDeadWaitersBehindAForwarderCostOneTurnInAll` is marked.

**Tests.** `TestAWaiterKeepsItsLeaseOnlyByACallOfItsOwn`, `TestAShortWaitGetsItsWholeTimeToLive`.
