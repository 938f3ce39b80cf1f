# A vouch for a copy on a machine with the same id (the rest of K7)

**Found by** the developer of journal 266. A folder that was copied to a clone of its machine, or between containers with no id, could be vouched for while the original still had a good mark.

**Cause.** Only `/etc/machine-id` told machines apart.

**Fix.** A vouch is safe if the folder is the very one that the core ran from, or if it can reach the mark and remove it. `meta` now records both: when the folder was made, which no copy of its files shares, and the boot and
the place in which the mark was kept. `vouch` refuses if neither is as recorded. The new field lies where older files of format 3 have zeros, so those open as before, and the earlier program ignores it.

**Cost.** After a reboot, a copy cannot be vouched for on the core's own machine either, until it has recovered. `meta` is written once more after each reboot.

**Still open.** An image of the whole disk has the same time, and macOS and some file systems give none. To `vouch`, such an image on a twin machine looks exactly like its own machine after a power cut.
Network cards' addresses would tell, but some machines draw those anew at each start, and `vouch` would then fail in the case that it is for. It is a known issue.

**Tests.** `TestVouchRefusesACopyOnAnotherMachineWithTheSameID` and `TestVouchTakesItsOwnFolderAfterARebootAndNoCopyUntilThatHasRecovered`. `TestVouchRefusesAnImageOnAnotherMachineWithTheSameID` shows what is open.
