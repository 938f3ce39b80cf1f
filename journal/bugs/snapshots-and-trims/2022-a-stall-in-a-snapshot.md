# A stall in a snapshot had no end (H9)

**Found by** a reading of the manual, by a model.

**How it showed.** A reader could wait for ever for a chunk, at a receiver that heard the cores.

**Cause.** The watch for stalls looks only at indexes below the next command's, and chunks are numbered above all of
those.

**Fix.** The cursor of chunks ends with `ErrStalled` after the longest patience that a block gets, 6 minutes, in touch
with the cores.

**Test.** `TestAStallInASnapshotEndsItsReader`.
