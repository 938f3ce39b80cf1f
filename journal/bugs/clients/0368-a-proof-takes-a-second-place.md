# Proving a position takes a second subscription

**Found by** an independent tester of clients and connectors, in code that was never released.

**How it showed.** Of 200 subscriptions that started together from stored positions, 144 ended with `ErrTooManySubscriptions`.

**Cause.** The search for a position's last block opens a second cursor, which counted against the limit.

**Fix.** A subscription's further cursors share its place. A `Subscriber`'s search is still a call of its own, and it tries again when that is refused.

**Test.** `TestProvingItsPositionTakesASubscriptionNoSecondPlace`.
