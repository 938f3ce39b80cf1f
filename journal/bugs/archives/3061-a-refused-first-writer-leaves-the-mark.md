# After two first writers at once, half a copy can pass for a new archive

An independent test of [2911](2911-a-late-mark-of-a-new-archive.md)'s fix, by a model, started a follower and a single run with another `--register` at once, and held back the latter's write of `.new`.
That run was refused. A later copy without the epoch and the id passed for a new archive, with the commands 36 to 37 of 1 to 37 (2 of 2).

**Cause.** `Writer.create` puts the mark before the writer is admitted under its id, and only the start of a session empties it. A refused writer has no session, and the follower's began earlier.
2911 names only a writer that is killed.

**Fixed since,** in [3101](3101-a-copy-without-an-id-is-not-new.md). It was found too late for a fix to be tested, and none was tried. The next single run empties the mark.

**Test,** then expected to fail: `TestARefusedFirstWriterLetsNoHalfCopyPassForANewArchive`. After such a run it requires a refusal.
