# A writer of v0.5.0 could not move its archive at upgraded cores

A tester ran that writer with new credentials, before `finalize`. It gave the archive a new id, failed, and from then on was refused with its old credentials too.

**Cause.** That writer takes the name from the earlier id behind a second registration, `moving-ID`, which holds all trims meanwhile. The new cores refused every second registration,
although format 6 allows eight.

**Fix.** They take the guard of an archive that is registered, and that archive's new id beside its guard. Any other second archive is refused as before, and format 7 refuses all.

**Test.** `TestAWriterOfTheLastReleaseMovesItsArchiveBeforeFinalize`.
