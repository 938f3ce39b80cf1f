# A trimmed segment stayed open (H23)

**Found** by an independent test of disks, by a model. After a trim a small disk stayed full, and submits refused.

**Cause.** The writer kept an older segment open, to evict it from the page cache step by step. It closed that at the next
roll, which never came while submits were refused.

**Fix.** It keeps the name, and opens the file for each step. **Test:** `TestNoTrimmedSegmentStaysOpen`.

**Cost.** One open and close for each 2 MiB written. Not measured.
