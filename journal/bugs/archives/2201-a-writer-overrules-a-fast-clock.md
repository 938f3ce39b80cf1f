# A writer overrules a fast clock

An independent test by a model found that an archive exported and restored an undone history, after a core's fast clock had
numbered a branch and old copies of all disks were put back. The first fix ([1706](1706-an-archive-that-ranks-the-live-history-lower.md))
only made the writer refuse, so the archive went on giving the wrong commands.

**Cause.** Readers took the branch with the highest number, and nothing could say otherwise.

**Fix.** A writer that finds a higher branch, and then has a majority prove its own current, notes the other under `undone/`.
Readers pass over those, unless asked with `--epoch`. If the retention had already cut within the undone branch, the archive
begins anew where the cores do.

Entry 1706 feared that a writer at replaced cores could undo the true history. So no writer overrules a restore, and one whose own
branch is noted refuses, and has its cores keep all. Two writers thus cannot take turns.

**Cost.** One more listing when an epoch that has had a blackout is opened. Readers of v0.4.0 ignore the note.

**Tests.** `TestAnArchiveGivesNoUndoneHistoryThatAFastClockHasNumbered` kills the writer at each step.
`TestAHistoryThatTheArchiveWouldCallUndoneIsRefused` has the two refusals.
