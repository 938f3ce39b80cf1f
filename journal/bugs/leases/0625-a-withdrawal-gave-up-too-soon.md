# A withdrawal gave up too soon

**Found by** an independent tester of applications, by reading, and shown with a simulated replica. A claim's outcome was unknown, and the cores refused its withdrawal for a time to live. It was granted after that, and nobody released the lease.

**Cause.** The retries ended when the lease would have expired, had it been granted at once.

**Fix.** After `ErrUnknown`, a refused withdrawal is tried again until the client is closed.

**Cost.** One request every 2 s for each such claim, while the cores refuse commands.

**Test.** `TestAWithdrawalOutlastsRefusalsWhileItsClaimMayBeGranted`.
