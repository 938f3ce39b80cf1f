# No new archive could begin where one was deleted

An independent test of the archive's fixes, by a model, emptied a store, released its name and ran a writer there, after a trim. The writer asked for the old
objects or `--accept-gaps`, and its registration held up all trims.

**Cause.** [2900](2900-a-half-copied-archive-of-two-epochs.md) marks only an empty store as new, and had two ways to miss one. `rm -rf DIR/*` leaves the emptied `.new`, which
the writer did not replace. And SeaweedFS goes on listing folders that have lost their objects.

**Fix.** The writer replaces the mark, still before it makes the id. In a bucket only objects count. In a file system an empty folder still does, since `rsync` begins with those.

**What failed.** I first told an object from a folder by asking for it. That passed with a mock, but SeaweedFS answers for a folder as for an empty object. So the bucket goes by listings.
To write the mark after the id would have left a writer that is killed between the two in need of consent.

**Cost.** A copy that has nothing but `.new` now counts as an empty store ([2909](2909-a-copy-without-its-first-epochs.md)).

**Tests.** `TestANewArchiveBeginsInAFolderThatWasEmptiedButForItsDotFiles`, `TestANewArchiveBeginsInABucketThatListsEmptiedFolders`, and `TestAllStoresBehaveAlike` on SeaweedFS.
