# A full disk locked out the lease service (K33, by another way)

**Found by** an independent tester of clients.

**How it showed.** The receivers that publish the table of leases were down, so its line held the retention back until the disks were full. Started again, they never published, and commits stayed refused.

**Cause.** The service proves that it has caught up by a request. When that was refused it closed its replica, long before the first publish was due.

**Fix.** After a refusal it publishes its table before it tries again.

**Test.** `TestALeaseServiceThatStartsPublishesAlthoughTheDisksAreFull`.
