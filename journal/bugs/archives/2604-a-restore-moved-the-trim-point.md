# A restore from an archive moved the trim point unasked

**Found** by an independent test of the operator's tools, by a model. The cores kept everything, the archive had `--retain`, and nobody had a snapshot. After going back to before
a mistake, a named subscription's commands were gone, and no new depot could start. `restore` had exited 0.

**Cause.** A restored log begins where its sources do. That was compared with the moment's trim point only if a later snapshot was undone.

**Fix.** With an archive among the sources, `restore` lists the commands in between as lost, and asks, unless a snapshot covers them. It advises adding a core's folder, which brings them back.

**Weighed.** Sparing all that the cores keep would make `--retain` do nothing beside cores without a retention. Asking despite a snapshot would stop every scripted restore of such a cluster,
although its readers can go on.

**Test.** `TestARestoreAsksIfTheArchiveBeginsAfterThatMomentsTrimPoint`. **Cost:** such a restore needs `--yes` in a script. `verify` still passes, since the archive has all that it was asked to keep.
