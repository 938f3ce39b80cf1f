# Tools and empty cores believed the list of an undone history

**Found by** a reading ([entry 643](../snapshots-and-trims/0643-what-the-last-fixes-left.md)), and then shown on real processes.

**How it showed.** After a restore, a core that had been added since the backup still ran. `cores add` of that core said "added", and the restored cores never listed it.
And a founder with an empty disk listened at the port that it had in the undone history, where nobody dialed it.

**Cause.** Of all the answers to `ListCores`, the one with the most changes was taken. A restore takes changes back.

**Fix.** An answer says its epoch, and whether its core is in touch with a majority, or waits for a founding. Those rank first, and the count of changes last. `cores add` and `cores remove` wait for an answer of one of those kinds.
An empty core that hears only the leftover takes its word, until [it is told better](0742-a-founder-at-another-cores-port.md).

**Cost.** Three more fields in that answer. A core of an earlier version passes for being in touch. Without a majority, `cores add` no longer reissues a listed core's credentials; `issue --renew` does.

**Tests.** `TestAnAddDoesNotGoByTheListOfAnUndoneHistory`, `TestTheListOfAnUndoneHistoryRanksLow`.
