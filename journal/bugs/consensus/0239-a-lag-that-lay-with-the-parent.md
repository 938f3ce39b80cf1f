# A restarted core stayed "catching up" (K133)

**Found by** an independent tester of agreement, beside a slow disk, and by one of heavy load, on round trips near 300 ms.

**Cause.** A late core takes blocks from one parent's synced log, and was on time again only below a lag of 62 ms. A parent with a slow disk, or a far
leader that learns each decision last, can never give that. It was replaced only if the lag grew.

**Fix.** A status tells how many of its sender's blocks are unsynced. A core that has had all of its parent's log for 500 ms is on time again, whatever its lag,
and pulls the rest from a peer's memory. If no memory reaches that far back, it takes another parent. A core behind a thin link never has all, and stays as it was.

**Cost.** One field in the status.

**Tests.** `TestALagThatLiesWithTheParentIsMadeUpBySlots` and `TestACoreCatchesUpBesideASlowDisk`.
