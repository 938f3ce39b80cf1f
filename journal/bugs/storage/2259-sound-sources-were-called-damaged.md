# Sound sources were called damaged

**Found** by an independent test of the operator's tools, by a model. A restore from an old folder and a current one called the log damaged, if the trim point fell
on a checkpoint.

**Cause.** The copy began at the last checkpoint strictly before the trim point. That lay in the old source, and a gap of trimmed blocks followed it.

**Fix.** It begins at a checkpoint at the trim point too, as a core's log does.

**Test.** `TestASourceFromBeforeATrimAtACheckpointIsNoDamage`. It costs nothing.
