# A status waited for a read

**Found** by an independent test of the cores, by a model. After a trim, a core whose reads hung gave no status. So it passed for a dead machine, and could not be removed.

**Cause.** The status read blocks to find the one at the trim point.

**Fix.** It takes the block that the readers' side has found, or else the log's own start.

**Test.** `TestACoreWhoseReadsHangGivesItsStatusAfterATrim`. **Cost:** the oldest index in a status may lag a trim for a moment.
