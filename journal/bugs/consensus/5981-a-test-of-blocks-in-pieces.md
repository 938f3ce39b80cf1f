# A test of blocks in pieces

An independent test by a model of [5600](../../decisions/5600-the-backlog-after-a-vote-past-a-gap.md) to [5602](../../decisions/5602-a-cursor-on-busy-processors.md).
It found no loss and no wrong block.

**The first blocks after a checkpoint went whole.** The feed moves its own cursor past a checkpoint, and forgot that pieces had been asked for. So up to
4 MiB could hold up a thin line. Fixed: `TestTheBlocksAfterACheckpointGoInPiecesToo`.

**`TestPlantedTinyBounds` no longer ran,** since a constant had been renamed. The new name alone is not enough. With pieces of 16 bytes and a largest window of 4 KiB, cores
never caught up: a cursor acknowledges at most `maxWindowBytes` of what it holds, so a block of over twice that never ends. That looked like a bug of the
product, but real blocks have 2 MiB and the bound is 32. The test now sends blocks beyond its window whole, and so keeps its bounds and also meets pieces.

**A parent whose line narrows is kept to the end of a block.** Its line fell from 40 MB/s to 300 KB/s, while the other core's stayed fast. The late core was level
after 4.5 to 4.8 s, and after 0.5 to 1.0 s before there were pieces. Each piece is progress, so by the arithmetic one block can take about 30 s. A line that is slow from the start is
not chosen. Leaving sooner would bring back what [5601](../../decisions/5601-blocks-in-pieces.md) mended, where all parents share one thin line. The cure is a cursor that can begin
within a block. Open: `TestALateCoreLeavesAParentWhoseLineNarrows`.

**What held.** Three real cores took commands of 1 MiB over a line of 4 MB/s, through broken connections, kills, a blackout and a trim. One run each had no core of v0.5.0, the late one,
one of the others, and both. The late core served every command as it was sent, and no core took over 202 MiB.
