# A repair from before the upgrade (the rest of K100)

**Found by** the developer who fixed K100. A folder that v0.2.0 left with a patch in its last segment was cut there at its first start under this version.

**Cause.** The fix of journal 200 acts at the time of a repair. A start still read the last segment without its patches.

**Fix.** A start lays each patch over the bytes of its block's body, if the block's entry has the patch's header and checksum. Every frame's own checksum must still hold. It costs a second pass over the last segment, only if that has a patch.

**Damage beyond a body** is the subject of [journal 501](0501-a-bad-sector-from-before-the-upgrade.md).

**Test.** `TestAnEarlierReleasesRepairInTheLastSegmentLasts`.
