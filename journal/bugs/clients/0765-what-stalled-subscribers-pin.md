# What stalled subscribers pin

Fixed in [1102](../../decisions/1102-stalled-sends-wait-in-a-file.md).

K40, **found by** an independent check of the release: see [340](0340-what-close-left-behind.md).

**Cause.** A send that waits holds the block, the handler's copy of it, and the RPC library's encoded message. A command is one message, so with the largest none of them is under 1 MiB, and a node has 256 places.

| tried | result in `TestStalledSubscribersFitInAReceiversMemory`, which allows 200 MiB |
| --- | --- |
| Today's code | 526 MiB |
| The handler keeps no copy | 268 MiB, and an allocation for every block and reader. A real node's blocks come on top |
| Also, only 32 sends at a time | The test hangs: once 32 readers stall, the next gets nothing |

**Why it stays.** Any bound must delay readers or drop them. Waiting lets slow readers make others late, which is worse. Dropping at once would starve healthy ones, since 256 of those need as much for the same
block. Dropping after a wait does not lower the peak. What should work is to write a message in small parts, and let go of its block between them. That replaces the library's framing for gRPC, Connect and JSON, and was not built.
