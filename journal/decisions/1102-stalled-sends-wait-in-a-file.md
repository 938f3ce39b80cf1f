# Stalled sends wait in a file

[765](../bugs/clients/0765-what-stalled-subscribers-pin.md) found that any bound on what stalled subscribers pin must delay readers or drop them, unless the RPC library's framing is replaced. There is another way: let the library finish its write.

The node gives each call a writer of its own. Sends of up to 16 MiB of blocks wait in memory, as before. Past that the writer takes the encoded response into a temporary file, and the handler lets go of the block.
The file then goes to the reader 32 KiB at a time. Nobody waits for anybody else. The handler's own copy of a block is now pooled, too.

A real receiver's resident MiB, before and after 256 callers of `Subscribe` in JSON began at scattered indexes and read nothing. One run each:

| commands | before this change | with it |
| --- | --- | --- |
| 1 MiB, as signed blocks | 153, then 937 | 135, then 245 |
| 1,000 bytes | 136, then 315 | 135, then 228 |
| 100 bytes | 102, then 272 | 78, then 234 |

`TestStalledSubscribersFitInAReceiversMemory` went from 526 MiB of heap to 67.

**What it costs.** While stalled readers hold the budget, healthy ones go by way of a file as well. Where the temporary folder is in memory, the files are too, though only one copy.
Where no file can be made or written, a send waits in memory as it did: refusing would let stalled readers shut out the rest.
