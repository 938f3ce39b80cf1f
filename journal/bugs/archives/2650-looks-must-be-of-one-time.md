# Looks at two archives must be of one time

An independent test of the archive's fixes, by a model, put one of two stores back after its writer had answered. The
other's writer then let the retention delete what the first had lost (L22, entry [2208](2208-what-a-test-of-these-fixes-found.md)).

**Cause.** An answer to the retention's question counted for ever.

**Fix.** A deletion goes only by looks of one time. The first answer of a writer that has started, or was away, ends every
earlier look, and no look counts for more than 30 s of the stream's time. A follower is then asked again. A single run
also looks at every other archive that it can read, as `trim` does.

| option | why not |
| --- | --- |
| Looks only lapse | A script runs one writer, puts its store back and runs the other within a second |
| Two rounds of answers | The first answer of the last round is as old as before |
| The leader keeps a round open | It fills the log while no writer runs |

A store can still lose commands in the seconds between a look and the deletion, as with one archive.

**Cost.** If two archives have only single runs, and neither machine can read the other's store, the retention stands still.
Status has a note that says so. Entry 2208 gave up for that reason, but a full disk loses nothing.

**Tests.** `TestNoOldLookAtOneOfTwoArchivesLicensesADeletion`, `TestASlowLookDoesNotReviveAnOldOneAtAnotherArchive`.
In `TestARetentionGoesOnThoughTwoArchivesWritersNeverRunAtOnce` the second writer can now read the first store. Without
that, the cores saw the same run as in the loss.
