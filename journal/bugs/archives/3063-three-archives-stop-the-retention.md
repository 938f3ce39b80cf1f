# With three archives, single runs can stop moving the retention

An independent test of the archive, by a model, had one of three stores away during a single run. Three later runs of that writer, over 30 s apart, could read all and ended well,
but the log still began at 1 (2 of 2). The stream was quiet; new commands were not tried. Two archives, runs 3 s apart, or writers that take turns did move the retention.

**Cause,** read and not traced. Old looks end only at the next `ConfirmArchive`. `ConfirmOthers` lists the questions once, before that, and `answerForAll` then looks again only at its own store.
So each run ends the look at the third archive, and leaves.

**Open.** It was found too late for a fix to be tested. Not tried: a second pass over the others, within the same deadline.

**Test,** expected to fail: `TestASingleRunThatReadsAllOfThreeArchivesMovesTheRetention`. It requires the deletion after a run that follows within 30 s.
