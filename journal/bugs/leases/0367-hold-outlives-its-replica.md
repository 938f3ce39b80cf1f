# `Hold` leaves its lease behind when its replica ends

**Found by** an independent tester of clients and connectors, in code that was never released.

**How it showed.** A store failed once, which ends its replica. The application started it again, and waited an hour for its own lease.

**Cause.** The release went through the replica, which refuses to submit once it has ended. By the code, a withdrawal also gave up after one time to live without room in the client's window, while the acquire before it was still queued.

**Fix.** A release or a withdrawal needs no verdict, so it then goes through the replica's `Client`. Time spent waiting for room does not count.

**Test.** `TestHoldReleasesItsLeaseWhenItsReplicaEnds`.
