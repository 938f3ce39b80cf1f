# Blocks in pieces

**Problem.** With blocks of 2 MB on a line of 16 Mbit/s, commits that needed the late core waited 1.4 to 6.3 s, in eight runs of
`TestCommitsDoNotWaitBehindALateCoresLargeBlocks` ([4300](4300-a-late-core-votes-past-its-gap.md)).

**Cause.** There were three, and the size of a block was only the first.

1. A window holds two messages of any size, which were 2 s of that line.
2. No block came within the parent's timeout, and a core that works off a burst seems to lose ground. So it gave the parent up, and later asked for the same blocks again.
3. Between two parents it pulled the gap's batches by slots, at least eight of 1 MB.

## Weighed

- *Connections of their own for blocks.* That mends the order within a connection, and neither the timeouts nor a queue that all share. Not built.
- *Pieces of every block.* That costs a copy and more messages where catching up is fastest. Not built.
- *Pieces of 32 KiB, for a block of over 64 KiB of which the window has no room for two.* Chosen.

Each piece of the next block is progress. A parent is left for a nearer one, or for lost ground, only between blocks. A core that votes past a gap does
not turn to slots because it loses ground.

The longest wait is now 92 to 133 ms in eight runs. The test also requires that the core is level within 1.3 times the 20 s that one copy takes.

**A trap.** Cores may compress one block differently, and so may a parent that has restarted under the same cursor. Pieces of two such payloads must
never be joined. So each names its payload's size and checksum, and the joined payload is checked.

**Upgrades.** The core that asks says that it takes pieces, in a new last field. v0.5.0 does not say so, and ignores the field. So this needs no `finalize`.
