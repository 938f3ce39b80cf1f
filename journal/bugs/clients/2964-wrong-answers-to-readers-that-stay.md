# Wrong answers to readers that stay open

Independent tests by models **found** all of these. Each has a marked test. In each, two runs need different answers and look alike to whoever must answer.

**`await` counts a worker twice** if it asks for a page again, or for the rest of one, on a new connection. Two workers that share an `instance` make the same calls if the second dies in its first page.
To take them for one would bring back a yes without a dead worker (W1). Holding the second call until the first worker must have called again would tell them apart, but would delay each retry by 5 s.
So the answer stays no. `TestAwaitCountsAWorkerThatGoesOnAfterHalfAPageOnce` is new.

**A reader without a proof is told to undo commands that are unchanged** (W4). A restore from the last disk gives its undecided commands the new epoch, since the lost majority may have decided others.
The reader's index and epoch are the same in both runs. Nor does a backup know where a later blackout's branch began.

**A lease request without its key** (W33). Since v0.4.0 those bytes are an application's own command. To refuse them stops a program that follows its manual, and to obey them lets any client take any lease.

**`Restores` leaves out a restore.** The count is in the signed draft, and a core of v0.4.0 takes an amended draft of format 5 for one of another backup.
For changing majorities, see [2606](../restores/2606-what-a-test-of-the-restore-fixes-found.md).

**Client ids after a rollback to before a restore.** A restore puts ids 17 minutes ahead of the clocks, and the older disks know nothing of it. In `TestClientIDsRiseAcrossARollbackToBeforeARestore`
the next id is below the restored history's last. Two then meet only by chance, since each registration draws its floor from the clock.
