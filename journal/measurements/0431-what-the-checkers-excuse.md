# What the checkers excuse

K72 and K73, found by a review of the checks. No excuse was made wider.

| excused, or left out | now |
| --- | --- |
| The lab's warm-up | Counted in `warmup_late_pairs` (`TestLatePairsOfTheWarmUpAreCountedApart`). A simulated cold start is [a known issue](../bugs/delivery/0422-fleets-with-room.md) |
| All receivers, after any `tune` event | Unchanged. They were already in `late_pairs`, though no violation |
| The audit's thin links, disk faults and blackouts | Its report counts the late deliveries that a fault excused, and gives the slowest (`TestALateDeliveryThatAFaultExcusesIsReported`). That includes receivers which were down |
| "Synced on four" for one payload in 32 | Unchanged in the lab. The agreement's simulator checks that every commit is on a majority's disks |
| Wide draws and the sweep were not in CI | Six draws and three points are, marked as expected to fail |
| known-late and the audit's `--timed` | Still not in CI, since they are timed on a real clock |

CI's chaos seeds are still green partly by luck: [other draws of seed 192](../bugs/delivery/0428-a-hostile-neighbor.md) are late.
