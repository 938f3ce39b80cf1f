# A clone that was mounted under a follower released commands before `finalize`

A tester found it, and [6000](../../decisions/6000-clones-lease-clocks-and-undos.md) left it open. In format 6 the log has no token, and the time of the last report stands in for one.
A follower that got a clone copied into it, and so made it as new as the report.

**Invariant.** Nobody releases commands by a store that a running writer has seen to be another copy.

| option | outcome |
|---|---|
| Release nothing until `finalize` | The retention must go on while an upgrade rolls |
| An object for each reported time, which the next report needs | A writer of v0.5.0 reports without one, so a sound archive would be refused after each roll back |
| Notice that the store's end has gone back | An idle follower moves the end once a minute, and a restart forgets it |
| A token in the writer's memory | It notices within 10 s, but a restart forgets it too |
| **That, and a mark in the clone before any run is stored there** | The mark outlasts the writer. The original has none, so mounting it again resumes the retention |

The writer's tokens have the lowest epoch, so they never pass for one of the log's. It costs one listing for each run, until the first exchange in format 7.

Three faults of the first version showed only in repeated runs. A follower marked the store again after `--replace`, so the mark names the token that it missed, and `--replace`
stores that. A clone that came between the check and the new token got that token. And a writer that takes its claim back wipes the reported time, so it marks the store first.

A review then saw that `--replace` cleared the mark only while the log named no token, so `verify --cores` could fail for good. It now always does
(`TestACloneThatWasMarkedBeforeFinalizePassesOnceItHasReplacedItsOriginal`).

**Left.** A clone that is mounted between the listing and a run's `put`, under a writer that dies before its next listing. No writer has then seen anything.

**Tests.** `TestACloneThatIsMountedUnderAFollowerReleasesNoCommandsBeforeFinalize`, `TestACloneReleasesNoCommandsAfterTheFollowerThatItWasMountedUnderHasEnded`.
