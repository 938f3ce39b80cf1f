# A repair that did not last (K100)

**Found by** an independent tester of disks. A bit flipped in a core's last segment, the block was fetched from a peer, and status was clean. The next plain restart cut the log there. With one flip on each core in turn, acknowledged commands were lost and nobody voted again.

**Cause.** A repair only wrote a patch. A start replays the last segment by its frames' checksums, and knows nothing of patches.

**Fix.** A repair in the last segment first begins another, which has all votes again. The same damage between blocks, in a vote or a frame's header, was never seen before a start, so the scrub now reads the last segment's frames too. It costs one early segment for each such repair, and a mutex around appends.

**Folders that v0.2.0 left** with a patch in their last segment are the subject of journal 460.

**Tests.** `TestRepairInTheLastSegmentLasts` and `TestDamageBetweenTheBlocksOfTheLastSegmentIsMended`, which end with a backup and a restart.
