# A reader at the end of a loss

**Found by** an independent tester of the fix in [801](0801-a-lost-block-without-commands.md), which left this case.

**How it showed.** A receiver had delivered a command, and was away. That command's block and the empty ones after it were then lost on all cores. Its subscription lacked no command, but stalled.

**Cause.** It waited for an empty block. Word of the loss named only the command before its index, and so was taken for no concern of its own.

**Fix.** A reader whose index is the first after a loss also asks which block holds that index.

**Cost.** None.

**Test.** `TestAReaderGoesOnFromTheEndOfALoss`.
