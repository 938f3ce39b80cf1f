# A checkpoint past the log's end puts that end in doubt

**Found** by an independent test of the operator's tools, by a model (entry [3163](3163-an-old-disk-without-its-last-segment.md)).
A folder of v0.4.0 without its last segment restored to an empty log, unasked.

**Cause.** Without the file `reached`, nothing was held against the log's end, although a checkpoint lay past it.

**Fix.** In such a folder, a checkpoint past the end is a doubt. `backup` and `restore` ask, and `verify` prints it.

**Not damage,** which would make `verify` exit 1. A rebase writes its checkpoint before its segment, so a crash between
the two leaves the same files in a sound folder. That folder also lacks decided blocks, so the question is due there too.
Otherwise a checkpoint follows its block, and a start removes any that it does not go on from.

**Snapshots are not used.** Their files come apart from the blocks, and it was not shown that none can be ahead in a sound folder.

**Test:** `TestADiskOfTheLastReleaseWithoutItsLastSegmentTakesConsent`.

**Still open:** if no checkpoint was made in the lost segment, the folder looks like an earlier, whole one.
Expected to fail: `TestADiskOfTheLastReleaseWithoutASegmentAfterItsCheckpointTakesConsent`.
