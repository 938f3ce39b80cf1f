# One archive of v0.4.0 ended the looks at all

An independent test of the archive's fixes, by a model, found that before `finalize` the cores deleted what a new writer's store had lost, if
v0.4.0 had written another archive last.

**Cause.** Entry [2652](2652-looks-before-finalize.md) asked for looks only if every archive's writer could hear the question.

**Fix.** That is decided for each archive, in `State.asks`. The old one counts by its report, and each other needs a look. No verdict of format 5 changes.

**Cost.** Beside an old archive, the retention now waits for the new writers, as it does without one.

**Test.** `TestAnArchiveOfTheLastReleaseEndsNoLooksAtAnother`.
