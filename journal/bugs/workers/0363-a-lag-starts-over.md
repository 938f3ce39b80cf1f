# A lag starts over with its receiver (K124)

**Found by** an independent tester of access and alerts.

**How it showed.** An application had been stuck on a command for 24 s. Its receiver restarted, and status gave a lag of 3.9 s.

**Cause.** A node knows the age of a command from before its own start only by the block that it hands to the reader. A stuck application only reports, and is handed none.

**Fix.** When such a reader reports one index twice, the node fetches that block, once. Sending the command's time with the report would have needed no fetch, but would leave every program that follows the
released API with the wrong figure.

**Test.** `TestAStuckApplicationsLagIsOlderThanItsRestartedReceiver`.
