# What Close left behind

K40, found by an independent check of the release. `Subscriber.Close` left its connection open for a minute, and `Receiver.Close` left 128 MiB mapped.

**Cause.** Only idle connections were closed, and the arena was never unmapped.

**Fix.** Connections end with the subscriber's life, and the arena is given back. That stalled subscriptions each pin a block and its copy is not fixed.

**Test.** `TestAClosedSubscriberLeavesNoConnection`, `TestAClosedReceiverGivesBackItsMemory`.
