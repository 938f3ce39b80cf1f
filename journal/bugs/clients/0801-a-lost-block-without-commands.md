# A lost block without commands ended readers

**Found by** an independent tester of the fix in [626](../snapshots-and-trims/0626-a-leap-over-no-lost-command.md), which made it worse. With such a block damaged on every core, readers at receivers ended with a `LostError` again and again,
and a lease service that started then never served.

**Cause.** A receiver's reader goes block by block, so it waited for the lost one, and was ended to make it begin anew. While word of the loss stood, the new reader was ended too, before it had found its block.
One that began at index 1 always started at block 1, and so never got past.

**Fix.** No error is given. On word of such a loss, the reader asks which block holds its index, as it does after a trim of blocks without commands.

**Cost.** None. A receiver that is not upgraded still ends its readers.

**Test.** `TestLostBlockWithoutCommandsCostsNone`. It used to subscribe again after that error. It now allows none, and also loses a block before the first command.
