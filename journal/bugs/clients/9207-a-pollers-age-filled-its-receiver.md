# A poller's age filled its receiver

**Found** by a review, and shown by a tester. In an outage, 90 pollers that gave `age_ms` took all 256 places of their receiver. On a thin line such a poller never got a large command.

**Cause.** A stale `Read` parks its subscription under the whole request, and the age differs in each call. So each call opened another.

**Fix.** The key leaves out the age, and `stray`, which changes too.

**Test.** `TestAPollerThatTellsItsAgeGoesOnWithOneSubscription`.
