# Readers heard of a trim while the keeper of a snapshot's log restarted

**Found by** an independent tester of the fix in [520](0520-trimmed-though-a-core-keeps-it.md). Two cores had `--retain-past-snapshot`, and the third the same retention without. While the third restarted, readers of the commands after the snapshot got a `TrimmedError`.

**Cause.** A core that is away was taken to delete all that its retention has passed. That retention stops at the snapshots.

**Fix.** Such a core counts from the first index that the snapshots need.

**Cost.** Those readers wait until it is back, or removed.

**Tests.** `TestNoReaderHearsOfATrimWhileTheKeeperOfASnapshotsLogRestarts` and `TestACoreThatIsAwayKeepsWhatTheSnapshotsNeed`.
