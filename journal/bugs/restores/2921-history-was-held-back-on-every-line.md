# History was held back on every line

**Found by** an independent test of the cores, by a model. While commits waited for a far core, a snapshot on another line loaded 8 to 10 times slower,
and that test saw no clear gain for commits.

**Cause.** The third step of [entry 2701](../../decisions/2701-a-core-that-commits-wait-for.md) held all history of a core to 1 MiB/s, except blocks for cores. A core has one pacer,
and does not know who shares the late core's line. So the limit also met receivers, archives and snapshots that were in nobody's way.

**Fix.** That step is undone: as in v0.4.0, history has no limit while most cores are late. The other two act only on the late core's own line, and stay.

**Cost.** Receivers that return over the same thin line compete with the core again. In the one run of entry 2701, that made a pause of 17.8 s in place of 10.8 s. It was not measured anew.

**Tests,** in virtual time.

| | with history held to 1 MiB/s | now |
| --- | --- | --- |
| `TestACoreThatCommitsWaitForHoldsBackNoSnapshotOnAnotherLine` | 11 to 19 s | 1 ms |
| `TestNothingHoldsBackTheBacklogOfACoreThatCommitsWaitFor` | 11 s | 1 s |

The second could not fail: the backlog came as slots from a peer's memory, which are never paced. That peer now restarts first, so it sends blocks.
`TestHistoryHasNoLimitWhereNoCommitCanSuffer` has its earlier setup back, and the test of the undone rule is gone. The test of the large first window keeps
its heavy stream, since that window now follows the stream, and `TestTheFirstWindowIsSmallOnALinkThatHasCarriedLittle` holds the other side.
