# The way back lost the roster

**Found by** an independent tester of the operator's tools. After going back to v0.2.0 by a restore, no depot was expected any more, so one that did not return was not missed.

**Cause and fix.** That release keeps the roster in a file, which its `restore` does not bring. The recipe now copies it.

**Test.** `TestTheWayBackByRestoreKeepsTheRoster`.
