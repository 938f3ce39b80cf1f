# What the archive's fixes broke

An independent test of the fixes, by a model, found these. The first three came of the fixes.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| A writer refused a store that was put back, and the cores then trimmed 73 of 76 commands | The refusal came before a writer takes its word back | Whoever finds a copy at the registered location first has the cores keep all | `TestAWriterThatRefusesAnOldCopyHasTheCoresKeepAll` |
| After one run by another path, and a blackout, a follower never reported again | It asked to be admitted anew, and its path differed | It asks only if its id is not registered | `TestAWriterReportsAfterABlackoutThoughAnotherKnowsItsPlaceByAnotherName` |
| Without `--retain`, runs failed on a bucket that denies deletes | A sighting deletes those before it | That may fail | `TestAWriterWithoutARetentionNeedsNoDeletes` |
| A snapshot was published at an index that the retention had passed, and only `verify` said so | No writer compared the needs with the start | A run fails, and status warns | `TestAWriterTellsOfASnapshotWhoseCommandsAreAlreadyCut` |

The writer does not fetch those commands again. Readers and other writers count on a start that only moves on.

It also found that a writer with `--register` registers a released archive again after a blackout, as it does when it is
restarted. v0.4.0 does so too. It stays, since a writer cannot tell a release from a registration that old copies have undone,
and this is the side that loses nothing. The manual now says to stop the writer.

One more came of the fixes. After a restore to before a move, a writer without `--register` exited 0, and the cores ignored
it. It now refuses, and names the flag (`TestARestoreDoesNotUndoTheMoveOfAnArchive`). A writer of v0.4.0 is refused in that
state even with the flag, until a new one has run.

A copy that was made before the upgrade has no mark, so under the same path it still passes for the original. That stays
open (`TestACopyFromBeforeTheUpgradeReleasesNoCommands`). A new id for every unmarked archive would end it, but would also stop
each writer of v0.4.0 that runs beside a new one.

**Cost.** A writer of a copy under the same path on another machine holds the cores until the true writer next reports.
