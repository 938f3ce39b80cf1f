# A cut-off receiver and Read

K32, found by an independent check of the release. `Read` from a receiver that was cut off looked like an idle stream, so the Node example never failed over.

**Cause.** Only `Subscribe` had the flag `stale`.

**Fix.** An empty page has it too, and the example turns to its next receiver.

**Test.** `TestNodeClientLeavesACutOffReceiver`.
