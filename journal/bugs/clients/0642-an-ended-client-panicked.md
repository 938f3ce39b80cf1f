# An ended client panicked

**Found by** the independent check of a record, in a run with restores under a flood. A resumed client that the restore had ended took its process down with an index out of range.

**Cause.** A command that comes after the end takes a number, since a predecessor may have had it committed. That moved the window's start past its cursor, and a link that had yet to stop then looked there for a command to send.

**Fix.** The cursor moves with it.

**Test.** `TestALinkOfAnEndedClientSendsNothingForACommandThatWasTurnedDown`.
