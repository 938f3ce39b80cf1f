# A bad sector from before the upgrade (the rest of K100)

**Found by** the developer of journal 460. v0.2.0 had repaired the blocks of a bad sector in its last segment. The first start under this version cut the log there, and removed the patches. With that on every core, the later commands were lost.

**Cause.** A start reads the last segment by frames, and ends at the first bad one. A patch has no vote and no frame's header, so nothing can make that frame good again.

**Fix.** If the frames end before a patched block, the start searches the rest of the segment for blocks' entries, which have checksums of their own, and keeps each block that is good or patched and follows the one before (`internal/store/salvage.go`).
A command's bytes could pass for an entry. So one outside a good frame counts only if it is the only one of its number, and a patch or a good frame shows that the log reached that far.

**What it cannot do.** The votes in the sector are gone, so the core counts as a lost disk and recovers from the others, as it would under v0.2.0. If that strikes most cores, an operator must back one up and restore, which now has the commands.
A block that v0.2.0 had not yet found damaged has no patch, and ends the log as any damage in a last segment does.

**On real cores.** Three cores of v0.2.0 each lost a sector, and repaired it. Before the fix, 44 of 80 commands were left after the upgrade. With it, each core had all 80 in four runs, and a restore served them.

**Cost.** Such a start holds the segment in memory once. No other start does more than before.

**Tests.** `TestAnEarlierReleasesRepairOfABadSectorLasts`, and `TestAnEarlierReleasesRepairOfABlocksHeaderLasts`. The second asked that the start find no damage, which no fix can give for a vote.
It now asks that every block be kept, and that the log be called whole only if it is.
