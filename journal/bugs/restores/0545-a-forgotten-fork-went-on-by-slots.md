# A log with a forgotten fork went on by slots (K22, K110)

**Found by** a tester of the fix in [entry 375](0375-a-fork-that-nobody-recalls.md), by reading. A script of three machines showed it.

**Cause.** Where the others no longer recall a fork, only their next block shows that a log was undone. But a log with fewer blocks and as many slots asked for no block.
It voted, applied the next slots to its undone state, and cut blocks of its own.

**Fix.** Such a core neither votes nor applies slots until blocks have brought it as far as the others recall. It lags meanwhile, and so asks for them.
If it has more slots than a core with more blocks, it would never lag. That is a contradiction by itself, and it stops.

**Cost.** None that shows: a core that far behind takes blocks anyway.

**Tests.** `TestALogWhoseForkIsForgottenDoesNotGoOnBySlots`, `TestALogWithFewerBlocksInMoreSlotsStopsItsCore`.
