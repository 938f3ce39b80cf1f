# More checks put back (C3 to C6, C8, C10, C14, C17, C32, C34)

**Found** by the readings in [2150](../../measurements/2150-a-fifth-reading-of-the-changed-tests.md).

| row | now |
| --- | --- |
| C3 | Unchanged. A stopped core's batches are gone with it, and no core listens to a removed one. The scene requires a new commit of every client, theirs too |
| C4 | Every list must be, to the byte, one that a decided motion asked for. A motion names its generation, so this covers requests, the leader's steps and spares, and not only direct moves |
| C5 | Damage excuses only a failed trim or snapshot, and only on a disk that a fault or a peer's checkpoint may have left a hole in. An error of the disk needs a fault of that disk since the process started |
| C6 | The same for a publisher. "No majority" and the like need a fault, a stop, an election or a change of the cores during the call |
| C8 | Each block that a former machine cuts among old copies must be of the first history or of the second |
| C10 | The operator trims only if the leaving core has a command that no other running member has |
| C14 | The audit requires a commit whenever a majority of voting cores is outside the fault, in every run |
| C17 | `TestNoIndexIsCalledTrimmedWhileACoreKeepsIt` has its restart and its receiver again. The other test stays away with its promise |
| C32 | `TestALostBlockEndsNoHopeForTheRestOfItsFile` is back, on whole cores |
| C34 | One run in eleven has snapshots of two chunks |

The simulator also has a new fault: disks that run low, stall or fail just before or after operators change the cores.

**What failed.** The first form of C5 refused a trim that landed in the hole of a refill. The first of C6 took a core for a voter
that had yet to hear of its own promotion. Both were the checks' mistakes.

With the runs redrawn, four planted defects were not met within minutes: two about witnesses, votes of an earlier incarnation, and
trust in a failed sync. They had been caught by the luck of the draws. Each now has a scene of its own, in staged_test.go.
