# An outage reordered the line at a lease service

**Found by** a tester, on real processes. The cores were paused for 8 s while three callers waited for each name, and 26 lines of 72 were then served out of order.

**Cause.** A service that is cut off ends its calls. `Claim` took each for a caller who had left, and said `leave`. Those words waited out the outage, and were committed
ahead of the release and of the repeats. The first repeat to arrive then passed everybody who was marked as away. A Go caller whose own patience ended in an outage had the same fault.
[4500](4500-a-test-of-the-leases-of-format-7.md) had mended it only for a name that is already free.

**Fix.** The table's rules are frozen, and a command cannot be taken back once it is sent. So `leave` is sent only when it will not wait: `Claim` first makes a request that changes nothing,
and says `leave` only if that has its verdict within the promised delivery. The service also refuses every further request of a call that it has ended itself, since its outage may end within those 2 s.
A place that nobody has marked is left to the roll call.

Never to say `leave` while the name is held was only reasoned. It needs no probe, but a full line makes room only by dropping those who are away, so callers who give up would shut out those who wait.

**Cost.** A call with an id that ends without the name takes one more command, and one more round trip. An outage that begins within that round trip can still hold up the `leave`.
After an outage, callers who have really gone cost the next waiter one roll call.

**Tests.** `TestACallThatTheServiceEndsKeepsItsPlace`, `TestACallThatEndsInAnOutageKeepsItsPlace`.
