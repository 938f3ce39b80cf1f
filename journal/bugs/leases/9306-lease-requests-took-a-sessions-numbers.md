# Requests for leases took a session's numbers

**Found by** a tester, on real processes. A program gave its session to its replica, took a lease with `Hold`, and sent its outbox from `LastSeq()+1`. After a crash it skipped orders, and no call failed.

**Cause.** Every command of a session takes a number, and `Hold` makes requests that the application cannot count.
[2000](../clients/2000-a-session-went-on-after-a-timeout.md) had made the two run together, and missed that.

**Fix.** The replica marks each request for a lease as unnumbered, and so does the withdrawal that outlasts a replica. A session refuses such a command at once, with the remedy, and goes on.
The delay that kept a cancelled request from stopping a session is gone.

To send them under a second identity was only reasoned. No program would need a change, but each session that has been used so has numbers that no longer match its outbox. It would skip
commands once more at its next start, and nobody would learn of those that it has skipped. Opening a session would also no longer stop an earlier process's renewals.

**Cost.** A program that did this must dial a second `Client` for its replica, and look in the stream for commands that it has skipped. Such a replica's `Submit` is then outside the session.

**Test.** `TestASessionRefusesRequestsForLeases`.
