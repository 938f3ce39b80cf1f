# A hung data folder silenced a receiver

**Found by** an independent tester of clients.

**How it showed.** A receiver's disk hung, and an operator added a core. The receiver delivered on, but status called it silent.

**Cause.** The goroutine that reports also saved the cores' new addresses, before it used them.

**Fix.** They are saved in the background, in order.

**Test.** `TestAHungDiskHoldsUpNoNewsOfTheCores`.
