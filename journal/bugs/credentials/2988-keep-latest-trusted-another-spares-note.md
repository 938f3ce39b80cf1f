# `revoke --keep-latest` trusted the note of another spare

**Found** by an independent test of entry [2981](2981-keep-latest-and-a-file-that-was-taken-out.md), by a model. A core ran on a spare.

- v0.4.0 prepared a second one, which never started. The command exited 0, and revoked the core.
- A second one was discarded by putting the running file back. The command then refused a key's rotation, and called the running machine an unused spare.

**Cause** of the second. `issued.json` had the time of the file before a spare's, but not which spare that was.

**Fix.** The note names its spare. For any other, the revocation in the spare's own file decides, as it does without a note.

**Tests.** `TestKeepingTheFileOfASpareThatTheRecordLacksRevokesNoRunningMachine`, `TestAKeyIsRotatedAfterASpareWasDiscarded`.

**Cost.** None is known. No release has written the earlier note.

## What stays

The note was a wrong guess for the first case: its script still failed after the fix. v0.4.0 puts the spare's revocation among the folder's own, and every `revoke`, of any name, hands those to the cores.
To hold it back, the folder would have to tell it from one that an operator has asked for, which must never wait.
Test, expected to fail: `TestKeepingAnUnusedSpareOfTheLastReleaseRevokesNoRunningMachine`.
