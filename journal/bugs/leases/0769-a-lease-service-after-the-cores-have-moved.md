# A lease service after the cores have moved

**Found by** an independent tester of applications, in the code. The test then showed it on the program.

**How it showed.** A receiver whose `--cores` had all moved started from the addresses in its data folder, but its lease service never did.

**Cause.** The service dialed only the addresses that were given.

**Fix.** The receiver tells it those that it has saved or learned as well.

**Cost.** None.

**Test.** `TestALeaseServiceStartsAfterAllGivenCoresHaveMoved`.
