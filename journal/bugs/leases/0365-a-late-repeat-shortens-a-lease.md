# A late repeat shortens a lease

**Found by** an independent tester of clients and connectors, in code that was never released.

**How it showed.** A caller of the lease service got no answer at a cut-off receiver, repeated its `Acquire` of 3 s at another, and renewed for 60 s. The first attempt was committed later, counted as a renewal for 3 s, and the name went to another 3 s into a `safeFor` of 48.

**Cause.** Every request set the end, also backwards. One Go `Client` keeps its requests in order, but the service tells its callers to ask again elsewhere.

**Fix.** A repeated `acquire` never brings the end nearer, and the service renews with a new request, `extend`, that does not either. Making `renew` itself so would have been less code, but released programs shorten leases with it. The answer now
has the end that the table has.

**Test.** `TestALateRepeatCutsNoLeaseShort`.
