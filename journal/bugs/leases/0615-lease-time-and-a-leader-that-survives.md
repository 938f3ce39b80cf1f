# Lease time dropped a power cut that the leader ran through

**Found by** an independent tester of the fix in entry 543. All cores but the leader rebooted. If it led again, lease time lost about 4 s of 5, so leases lasted that much longer.

**Cause.** After a blackout the leader's undecided proposals move to a new branch. It took them for values that it had only just heard of, although their trail, which the steps go by, leaves the branch out.

**Fix.** A value that only changes its branch stays as old as it was.

**Test.** `TestLeaseTimeCountsAPowerCutThatTheNextLeaderRanThrough`.
