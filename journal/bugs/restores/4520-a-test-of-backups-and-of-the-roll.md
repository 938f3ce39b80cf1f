# A test of backups and of the roll from v0.5.0

An independent test by a model, with the real programs, found these.

**`Archive.Subscribe` delivered a command that was never committed.** A leader accepted it alone, crashed, and was backed up. The
others gave its index to another command, and trimmed that. `Read` stopped before the accepts, but the cursor that bridges a trim
read the history itself, and the epoch that vouches for its blocks was the same. Now `restore.Committed` says once where a backup's
committed blocks end, and `export`, `Read` and the cursor all go by it.
Test: `TestAStoppedCoresBackupPassesNoOverruledCommandForACommittedOne`.

**A backup without its note gave its accepts as committed,** and failed only afterwards. Nothing else tells them from blocks. No
checkpoint is made of accepts, so the last one is the bound, and `--accepted` prints the rest.
Test: `TestABackupWithoutItsNoteYieldsNoAcceptedCommand`.

**`export` took a short log for whole.** With the disk's last write gone, `backup` asked, but `export` exited 0 in silence, without
an acknowledged command. So it did for the backup of that disk, and for a core that had voted past a gap, of which `verify` said nothing either.
All now share the doubts of `backup`. `export` prints what there is, and then fails unless it is given `--yes`.

| option | why not |
|---|---|
| Print a warning, and exit 0 | A script would go on with a short log, and a Go reader gets no warning |
| Fail only if the log is known to be short | A backup's note has its doubt only as text. And a folder of v0.4.0 without its last segment would still pass |
| **Fail on every doubt** | Chosen. It costs a `--yes` for every folder of v0.4.0, as `restore` does |

Tests: `TestAnExportTakesNoShortLogForWhole`, `TestExportAndVerifyTellOfVotesPastAGap`.

**The first upgraded core could stop a running receiver of v0.4.0 for good,** by putting format 6 in force. That receiver had reported to
this very core, so it was silent in the survey just after the restart, and counted as stopped. Now a survey that has not heard
every node is repeated for 6 s. A reporter dials again within 2 s. It costs those 6 s, once, where older data is opened beside a dead node.
Test: `TestNothingIsServedInFormat5AndAnOlderNodeHaltsTheRoll`.

**Two known issues had been closed without a fix:** the rights that `issue --renew` brings back, and the `revoke` after a
`cores replace` by v0.4.0. Their cause is a state of the authority's folder, which outlasts any upgrade. Both tests still fail, so they are back, marked.

**What held.** Five cores, two receivers and a writer changed releases at random, by SIGTERM and SIGKILL, under load and with a retention. All
checkpoints that both releases had written were equal byte for byte, and the retention went on.
