# A cursor on busy processors

**Problem.** On two processors the audit failed, since a core with an empty disk was not level within 90 s ([2942](../bugs/tests/2942-an-audit-without-processors.md)).

**Cause.** The cursor's window was printed twice a second. Blocks met a "queue" of 50 to 400 ms on loopback. That was their wait for processors: at the parent, in the
audit's proxies and at the core. The window shrank to 1 to 30 KB, where only its floor of two blocks kept it going, and then grew by an eighth in a round trip. The core took
15 blocks a second, just what the stream added. A late status also passed for an overflow, and cut the pace.

## Options

`TestPromisesHoldInAFleet` ran on two processors that a full CI run used too. One run each. The log had about 2,600 blocks when the disk was emptied.

| the cursor | the core with the empty disk |
|---|---|
| As it was | At block 2,585 of 3,677 after 80 s. Failed |
| Takes 8 times the core's own late wake-ups off the queue, by their 75th percentile | That was 10 to 60 ms, far too little. At 1,619 of 3,307 after 44 s. Failed |
| Keeps 3/4 of what its link has carried beyond three streams (a1b6a734) | A small window never shows more than 0.3 MB/s, so there was nothing to keep. Stopped early |
| Keeps a window of 256 KiB while the core wakes late (38fd6fb0) | Level after 94 s. On a thin line that window is also a long queue |
| Takes off 16 times the 95th percentile, beyond 2.5 ms, and 0.5 s at most (77c17c32) | Level after about 6 s. But see below |
| The same, within twice the round trip to the nearest core, and nothing while the core votes past a gap (kept) | Several empty disks at once, of 3,400 blocks, were level after 43 and 63 s at worst |

A host with time to spare has no allowance: its timers are about a millisecond late.

**Why the allowance is bounded.** Without the bounds, busy hosts behind a link that really was full built a real queue of 0.5 s. In a return after 5 minutes, on two
processors and 30 Mbit/s, the deciding voter lacked its batches for 550 ms, clients were held back for up to 45 s, and receivers were late.
The round trip to a core next door has the processors' waits and not the link's queue.

**The audit.** No run with an allowance broke a promise. `TestPromisesHoldThroughFaults` passed in its one run, without the bounds. `TestPromisesHoldInAFleet` passed once
without them. It failed once without and once with them, because no publication of a snapshot ended within its 3 s. That is the second way to fail of 2942.
None of these runs had its two processors to itself.

**Wrong guess.** [4301](../measurements/4301-why-a-busy-core-catches-up-slowly.md) found that waits for a processor did not shrink the window. That was true of processors for which work waited a few milliseconds.

**Limit.** Only the core's own host is measured. A busy parent or proxy beside an idle core still passes for a queue. And a busy core whose own line is full has no
neighbor to tell by, so it may build a queue of up to 0.5 s there.
