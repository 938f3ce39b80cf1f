# An archive with blocks kept the mark of a new one

An independent test of [2906](2906-an-emptied-store-could-not-begin-anew.md)'s fix, by a model, started three first writers at once. In 10 of 30 archives `.new` kept its text, so a half copy passed for a new archive.

**Cause.** A late writer put the mark after another had emptied it, and only an epoch without a receipt had it emptied.

**Fix.** Each session that finds a receipt empties the mark, the late writer's own included. That costs a request. If that writer is killed first, the mark stays until the next session,
and a copy without any epoch from that time is a case of [2909](2909-a-copy-without-its-first-epochs.md).

**Test.** `TestAWriterEmptiesAMarkThatAnotherFirstWriterHasPutLate`.

**Left as it is.** The slower of two first writers may warn that "the archive has lost its last objects", since it compares the other's end with its own earlier tip; nothing is lost.
