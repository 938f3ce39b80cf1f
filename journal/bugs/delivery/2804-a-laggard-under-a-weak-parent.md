# A laggard stayed under a parent that could just keep pace

**Found by** a model, on other seeds of chaos 192. A receiver that had returned stayed 8 s behind until the load ended.

**Cause.** Only a weak relay still had its old pieces, and the core. That had room for 48 lanes and fed 11. But its share was 3, and above four times its share a node counts as full.

**Fix.** History that a weak parent holds back may turn to any node with uplink to spare, as a slow lane of the live stream may. Of the four seeds in 200 that waited over 8 s, one still does. That one was not traced.

**Test.** `TestALaggardThatAWeakParentHoldsBackMayTurnToASourceWithUplinkToSpare`.
