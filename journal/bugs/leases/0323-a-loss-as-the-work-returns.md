# A loss as the work returns

K115, found by an independent tester of replicas and leases. A holder's process stalled for longer than its lease, which went to another. It woke, its work returned, and `Hold` returned nil.

**Cause.** Once the work had returned, the keeper dropped any failure and did not look at its own deadline. The final withdrawal has no verdict that could tell.

**Fix.** The keeper looks at its deadline on every way out. `Hold` ends with a release in place of the withdrawal, and joins the cores' `ErrEnded`, which also covers a forced release and a clock that stood still. A lease that runs out between the work's end and the release is reported too. It costs no further command.

**Test.** `TestHoldReportsALossThatComesAsItsWorkReturns`, `TestWorkMayReleaseItsOwnLease`.
