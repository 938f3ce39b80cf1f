# A client behind a load balancer was slow to leave a core that was cut off (D17)

**Found by** the project's own runs. After one cut in four, the next commit took 2.8 s.

**Cause.** Two waits in a row. The core took either 0.3 or 1.75 s to say that it was away, and only then did the client begin
its own second.

**Fix.** That second counts from when the oldest command began to wait, or the connection was made. The slow case now takes 1.8 s.

**Not traced.** Why the core is sometimes that slow. And the row's other case, one pause of 2.1 s on a busy machine when a
firewall forgot all flows, was not staged.

**Test.** `TestAClientBehindALoadBalancerIsOnTimeFromTheMomentOfACut`, which was marked as failing.
