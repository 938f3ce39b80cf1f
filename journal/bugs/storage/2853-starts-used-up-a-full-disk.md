# Starts used up a full disk

**Found by** an independent test of the cores, by a model. All three are gaps in [the fix of H6](../../decisions/2258-a-full-disk.md).

**A core with a full disk started only once.** Each start wrote a new segment, with the batches in force. The writer had left room
for one. Now a start that lacks room puts that segment off until its first record, if the last one holds nothing but its opening. That
was synced before it got its name, so a repeat proves nothing. The writer also counts a roll that is due, and a retention by age ends
no segment without room. My first version did nothing: `Fits` took a batch's size from its place in the file, which a start does not
keep. Test: `TestStartsAloneUseUpNoDisk`.

**With 31 inodes left, no trim could be decided.** Such a disk was said to have no bytes, so that submits were refused. The writer then
held back the trim's own vote. Each of the last inodes now counts for 8 MiB, which is still below the reserve. Test: `vfs/os_linux_test.go`.

**After a blackout, a full core said only that it was catching up,** while all waited for it. It now names the disk, whether the writer waits or, as in 2 of 20 runs that failed my first version, catching up does. The wait stays: the
first leader must hear from all (H5), so no trim can be decided. Test: `TestACoreOnAFullDiskSaysSoAfterABlackout`.
