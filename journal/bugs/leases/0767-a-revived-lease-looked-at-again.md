# A revived lease, looked at again (open)

**Found by** an independent tester of applications. [540](0540-what-a-restore-cannot-know-of-leases.md) shows that no rule for lease time helps. These leave lease time alone. They were thought through, and none was built.

- **A lease from before a restore keeps others out, but cannot be renewed.** That is safe in both of 540's cases. But it changes the table's verdicts: replicas of two releases would disagree on who holds a name,
  and so would two that replay an old restore from different snapshots. `Watch` would also still show the lease.
- **The lease service refuses such a renewal.** It changes no verdict, but covers neither Go replicas nor requests that are submitted as commands.
- **Every position from before a restore gets an `EpochError`.** The test would pass, but every reader that lost nothing would end, and one that starts anew would still see the lease.

**Test.** `TestARestoreRevivesNoExpiredLease`, marked as a known bug.
