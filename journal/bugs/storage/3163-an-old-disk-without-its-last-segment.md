# A disk of v0.4.0 without its last segment passes for whole

**Found** by an independent test of the operator's tools, by a model, in 3 runs of 3. `verify`, `backup` and `restore` exited 0, and the restored log lacked all 236 commands.

**Cause.** That release does not write the file `reached`, and a checkpoint past the log's end is dropped without a word unless the log was trimmed.

**Not fixed,** for lack of time to test it. The tools could ask when a checkpoint or a snapshot lies past the end.

**Test,** expected to fail: `TestADiskOfTheLastReleaseWithoutItsLastSegmentTakesConsent`.
