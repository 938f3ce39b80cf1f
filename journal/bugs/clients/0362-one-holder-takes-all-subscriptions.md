# One holder takes all of a node's subscriptions (K51)

**Found by** a reader of the promises; an independent tester of access and alerts then showed it.

**How it showed.** One name held 256 subscriptions at a receiver, as an application that leaks them does, and every other name was refused.

**Cause.** The relay counted its cursors, and did not know whose they were. Every other limit on calls has a reserve.

**Fix.** The API counts them by holder, with the same reserve as for calls: beyond 256, each name can still have four, up to 256 more. The readers in a receiver's own process have their own 256.
A snapshot's cursor no longer counts beside that of its subscription.

**Cost.** With 64 names at their reserve, stalled subscribers can pin twice the memory.

**Test.** `TestOneHolderCannotTakeEverySubscription`.
