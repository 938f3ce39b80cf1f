# A half-copied archive was begun anew

An independent test of the operator's tools, by a model, ran a writer while a copy of its archive had brought only the id. The writer
began at the cores' trim point. All older commands stayed hidden once the copy was complete, and `verify` passed.

**Cause.** An epoch without objects passed for a new one, and the highest start counts.

**Fix.** An archive is not new if the cores ever had a report of it, if it has been moved, or if the writer has seen its blocks. To leave out
trimmed commands then takes `--accept-gaps`. Until that, or until the objects are back, the writer tries again and the cores keep all.

A writer that starts on a half-copied archive which is not registered has none of that evidence. It looks like one whose first writer was killed.

**Test.** `TestAWriterDoesNotBeginAHalfCopiedArchiveAnew`.
