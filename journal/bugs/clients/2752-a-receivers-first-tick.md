# A receiver that had just started gave an old verdict

**Found by** a reading of the code, and shown by an independent test of the clients, by a model. A restore undid a trim. A receiver started beside a neighbor
that was cut off, and ended a reader with `TrimmedError`.

**Cause.** It doubted a tick that ended a silence, but not its first, which may be any node's last.

**Fix.** After its first word it gives no verdict until a core has said that it is in touch, or word has kept coming for 3 s.
By reading, word of a loss also outlasted its epoch by up to 2 s. It now ends with it.

**Cost.** A new receiver that meets no core tells of a trim, a loss or an undo 3 s later.
A hostile neighbor can still replay a run of ticks, as docs/security.md says.

**Test.** `TestAReceiverThatHasJustStartedTakesNoOldTickForAVerdict`.

The same test found that such a tick also let an empty page say that the stream was idle. A page is now `stale` until a second word or a core bears the first out
(`TestAnOldTickDoesNotMakeANewReceiverCallTheStreamIdle`). Status may still say `ready` for those 2 s.
