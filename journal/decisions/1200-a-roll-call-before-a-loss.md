# A roll call before a block counts as lost

**Problem.** The agreement simulator showed a core leaping over a block that another core had. The holder had been cut off for 39 ms, and its last status was from before it cut the block. A status that ends before a block was read as "has none of it".
The same reading let a core tell readers that a hole was lost, and count its own disk as recovered. Both are shown by `paxos/rollcall_test.go`.

| Option | Verdict |
| --- | --- |
| Count only cores that are not suspected | A timeout again: a shorter silence still decides |
| Count only cores whose logs reach past the block | Two empty cores would wait for each other for ever |
| Date a status by its echo | An echo may answer an earlier run, and rests on the rate of another clock |
| **A number in the status, which the others repeat** | Chosen. It proves the order of events, for 8 bytes a status while nobody calls |

A core calls when its holes grow, and when the first checkpoint comes in place of its next block. It drops that checkpoint, and asks again if the answers still say that nobody has the block. So a leap costs a round trip and a checkpoint more. The check is made where the checkpoint is taken: before, a core took any that came.

**A timeout that stays.** A core that has been silent for 10 s is not waited for, if a sure majority is in touch. Otherwise one dead core and one bad sector would stop a refill for good. That gives up nothing: the leap keeps the log, the hole is filled when the holder returns, and readers hear of a loss only once every core has answered.

**A second find was the simulator's own.** Its copy of the scrub read through the log's open files. A start had replaced one of those by a copy, so the scrub read the old, good file, and the disk was counted as mended. The server's scrub opens each file anew. Both now run `repair.Scrub`, and no check has changed.
The first guess, that the page cache hid the damage, was wrong.

**A third was a wrong check.** Where logs begin apart, a fault spoiled the last copy of some blocks, and a spare that refilled from that core rightly had the same hole. The check excused any hole on a spoiled disk, and none elsewhere. It now excuses only the very blocks that a spoiled disk has lacked, and still only if no running core has them. A leap over a block that a running core has, which it allowed in those runs, is now a breach.
