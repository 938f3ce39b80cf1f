# `Locate` bisected an undone history

**Found by** an independent test of the clients, by a model. A depot was cut off during a restore. Its application had a
standby, and asked for a time after the restore. It got index 17 for 2, and then skipped 15 commands with no error.

**Cause.** The end came from the standby and the probes from the depot, and neither carried an epoch.

**Fix.** `Locate` first reads the block at the end, which names the history. Each probe is then a position in that history,
so a node in another does not serve it, and each block is checked against it. The answer has its epoch too.

**Cost.** In a quiet stream `Locate` may wait for the next idle block, which follows a command within a second.

**Test.** `TestLocateLooksOnlyInTheHistoryOfItsEnd`, which gets index 30 when the probes have no epoch.

The same test found that after a trim of all commands, a time in the future "may be gone". No block was left to bisect. The
block at the end now settles that: `TestLocateFindsATimeAfterAllThatIsTrimmed`.
