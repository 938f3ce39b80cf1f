# An archive's id stands for one place

An independent test of the archive, by a model, found that the cores trimmed what a registered archive lacked (L22). It took a writer that was left
running after a move, a writer of a copy under the same path on another machine, or a store that was put back.

**Cause.** A report carried only the id, which every copy has. The place was compared once, as text. And a writer's word
stood until it had stored more, whatever it had found meanwhile.

**Fix.** A writer marks the place of an id, by what no copy has: the inode and time of birth of the object `archive`, or
its time of upload. One that finds the id in another place refuses or, with `--register`, gives the archive a successor
id and registers that instead. A second registration holds the log during the exchange. Reports under the old id then
change nothing, also on cores and from writers of v0.4.0. An id counts its moves, so the old place cannot take the name
back when its writer restarts, and the new place can after a restore has undone the move.

A writer now reports that it has nothing as soon as it finds a loss that the cores could still mend: at its start, when
the stored end has gone back, and in a survey. `verify --cores` compares an archive with what the cores were told.

| option | why not |
| --- | --- |
| The place in each report, checked by the core that takes it | That check races with the move, and two machines have the same path |
| The place in the facts | It needs a new format, and protects nobody until `finalize` |
| The host's name | Two machines may mount one folder, and a container's name changes |
| The inode alone | Two new volumes can give the same number |

**Limits.** If a store is put back while no writer runs, and nobody verifies, a trim still deletes what it has lost. No
fix is possible: the cores cannot reach the store, and any proof that it has a command can be outdated the next moment.
Putting it back just before the trim then looks the same as just after. Likewise, a clone of a volume block by block, or
a replica of a bucket that keeps the times, cannot be told from the original if it also has the same location.

**Cost.** One more read for each note of the end. A move needs a free place among the eight registrations. A store that
was replaced by its copy needs `--register` once. Where inodes do not last, as on some FUSE mounts, each start is a move.

**Tests.** `TestOnlyTheRegisteredPlaceOfAnArchiveReleasesCommands`, `TestAWriterTakesBackItsWordForWhatTheStoreHasLost`,
`TestTheCoresTellThatAnArchiveWasPutBack`. `TestARestoreDoesNotUndoTheMoveOfAnArchive` guards the new design.
