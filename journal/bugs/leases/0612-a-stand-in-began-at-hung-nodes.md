# A slow snapshot and hung addresses cost `Hold` its lease

**Found by** an independent tester of clients.

**How it showed.** A replica had long been reading from its third address. When it wrote a snapshot, its stand-in spent a second on each of the two that hung, and a lease of 3 s was given up.

**Cause.** Every subscription began at the first address.

**Fix.** One begins at a node that serves another subscription of the same `Subscriber` just then, and otherwise at the first.

**Test.** `TestASecondSubscriptionBeginsWhereTheFirstIsServed`.
