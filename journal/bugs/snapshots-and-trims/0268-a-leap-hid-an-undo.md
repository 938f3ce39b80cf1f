# A reader whose commands were undone leapt by a snapshot, and was not told (K11)

**Found by** a review of the release.

**Cause.** A branch knew only its parent, so a snapshot two epochs later could not judge the reader's position, and let it pass.

**Fix.** It was already made: [entry 126](../../decisions/0126-a-leap-that-hides-no-undo.md). The reproduction was run again. The reader gets an `EpochError`, and no chunk.

**Test.** `TestALeapBySnapshotHidesNoUndo`.
