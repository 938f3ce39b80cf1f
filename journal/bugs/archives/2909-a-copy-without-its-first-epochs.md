# `verify` passes a copy that lacks all of its first epochs

[2900](2900-a-half-copied-archive-of-two-epochs.md) names two copies that no rule can tell from a sound archive: an empty store that is not registered, and one without any block or receipt of an
earlier epoch. In both, the writer and `verify` pass although commands are missing that the original had. So it is a known issue.

**Why it stays open.** The first has the same objects as a new archive, and the second as one whose retention has removed that epoch. To refuse them would stop those too. Nothing is hidden
once the copy is finished.

**Test,** expected to fail: `TestVerifyNoticesThatACopyLacksAllOfAnEpoch`.
