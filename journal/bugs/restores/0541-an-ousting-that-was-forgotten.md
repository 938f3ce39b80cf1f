# Ousted cores took up the undone history again

**Found by** an independent tester of the fix in [entry 400](0400-two-histories-of-a-grown-cluster.md).

**How it showed.** Added cores had missed a restore, heard of it, and stopped. They went on again when they restarted out of the restored cores' reach, or when the core that had told them got a new disk. Two histories then acknowledged commands at one index.

**Cause.** Being ousted was only in memory, rested on the one core that had answered, and ended when that core was empty. But an empty core may only have lost its disk.

**Fix.** An ousted core stores the later history's whole list in `meta`. It stays ousted until each core of that list has joined its own history. Status names the rivals only once they are stored.

**Cost.** To undo a mistaken format or restore, all its cores must start empty. If one cannot, restore a backup of an ousted core. `meta` has one more field.

**What cannot be fixed.** Take a founder and two added cores. In one run the founder is down, and the two must commit, being a majority. In another it was restored alone while they were down, and is out of their reach when they return.
They see the same in both. The founder, with a backup that lists only itself, sees what it would if the cluster had never grown, and must found. So one of those two promises would have to go.

The same holds, with no partition, for lists that share no seat: the new cores know no address of the old, and to the old the founders are revoked names at addresses that they have given up.
A receiver that knows both could carry the word. That was not built: it would cover some cases only, and lets gossip stop a core.

Likewise, ousted cores that never heard that the later history has grown go on if all the cores that they know of come back empty, and those hear none of their fellows.

**Tests.** `TestCoresThatMissedARestoreStayStoppedAfterARestart`, `TestAnEmptyCoreEndsAnOustingOnlyIfItWasAllOfTheLaterHistory`; and for what is open, `TestCoresThatNeverHearOfARestoreDoNotGoOn`.
