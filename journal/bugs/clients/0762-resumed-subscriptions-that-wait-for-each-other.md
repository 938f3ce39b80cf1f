# Resumed subscriptions that wait for each other

**Found by** an independent tester of applications.

**How it showed.** 256 subscriptions of a `Subscriber` resumed from stored positions at one node. Some got nothing, and no error. Of 400, only 33 were served.

**Cause.** A subscription checks its proof by a second call, which reads the block before its position. The first call kept its place meanwhile, so at a full node all waited for a second one.

**Fix.** The first call hangs up before the second begins, and is made again afterwards.

**Cost.** One more call for each resume whose proof lies in an earlier block. At a node with more readers than places, another may take the place in between.

**Test.** `TestProvingItsPositionTakesASubscriberNoSecondPlace`.
