# A reader of a core's log never caught up beside a crowd

An independent test of [5500](../../decisions/5500-a-crowd-of-readers-at-one-node.md) and [5501](../../decisions/5501-what-a-reader-costs-its-line.md), by a model, found three faults.

**Turns.** A reader took a turn after each write that was not full. A core reads its log a block at a time, so the next block was never at hand, and each block cost a turn.
Beside 200 subscribers that is 50 blocks a second, which is less than a stream of small commands has. On real programs, 5 s of such a stream took 0.5 s to read with v0.5.0,
over 8 s with turns, and 0.3 and 0.5 s now that a reader who waits for a core's disk takes none.

Sparing every reader who is behind the known end was weighed and not built. At a receiver the end is known before the blocks come, so a crowd there would lose its bunches. And a receiver fetches ahead during a turn.

**Heads.** A receiver began each inquiry at the core that had last answered. Behind cores that hang for a second each, a look of 2 s, such as that for the date of a
worker's position, ended before it reached a healthy one, and the next began in the same place. Each failure now moves the start on.

**Memory, still open.** 250 stalled subscribers took a receiver to 209 to 228 MiB. In one profile the heap had 68 MiB, of which 41 were live, stacks 8, and the program's file 26. The
rest is the arena, which a backlog fills up to the cache's bound. So the fix is to keep less history in the cache, which changes gossip. 250 callers of `Read` at once took it to 347 MiB, and to 308 before these
changes: pages are not made a few at a time, and may wait half full. `TestACrowdOfReadersFitsInAReceiversMemory` is marked for both.

**What held.** Readers in Go, gRPC, gRPC-Web and Connect, as Protobuf and JSON, with up to 256 prefixes, that began anywhere, stalled and left, got 2.2 million commands.
Each had just its own, with the same times and proofs. Freed memory was spoiled, one run had the race detector, and one had nodes of v0.5.0. All 230 answers of `Locate` were right.
A lone reader waited 4 ms in the median, as before the changes.
