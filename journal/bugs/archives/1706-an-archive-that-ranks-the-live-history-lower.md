# An archive that ranks the live history lower

An independent test by a model found this. One core's clock was 8 hours ahead in a blackout, and old copies of all disks
were put back within that time. The writer exited 0 and the cores trimmed, but `export` and `restore` gave the undone
commands, and none of the new.

**Cause.** An archive orders histories by their numbers, which come from clocks. The writer never checked that its own
was the one that readers would get.

**Fix.** If the archive has a higher branch or epoch, the writer has a majority prove the cores' history current. If that
still ranks lower, it refuses, and tells the cores to keep all. The operator begins a new archive.

Letting the writer overrule the higher number was not chosen. A restore also orders its sources by number, and a writer
that still hears replaced cores could then undo the true history.

**Cost.** Cores that were replaced by a restore can no longer add to an archive that has the restored history.

**Test.** `TestAHistoryThatTheArchiveWouldCallUndoneIsRefused`.
