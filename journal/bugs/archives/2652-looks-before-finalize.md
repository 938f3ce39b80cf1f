# Looks at an archive before finalize

Independent tests of the archive, by a model, found that the cores trimmed what a store had lost (L22). Entry
[2200](../../decisions/2200-a-report-is-no-licence-to-delete.md) ended that only in format 6, since cores of v0.4.0 must judge each motion alike.

**Fix.** Only the verdict must be alike. A core is free not to propose. So in format 5 it rehearses a deletion by the rules of format 6, and
proposes what those grant. Questions and answers go through the log as reports about no archive, which v0.4.0 grants and ignores. What
they tell is never stored, and `finalize` clears it, so the cores' dockets stay equal. The leader repeats an open question every 10 s, for
cores that have restarted.

| option | why not |
| --- | --- |
| Questions in one core's memory | A writer may have no route to that core |
| A new kind of motion | A core of v0.4.0 stops at it, also after a rollback |
| Wait for looks beside v0.4.0 too | Its writer hears no question, nor does any writer that calls its core. A long upgrade would fill the disks |

**What stays open.** While a core of v0.4.0 answers, or an archive's last report is from such a writer, deletions go by reports.
No change of ours can keep that core from proposing one. Test, expected to fail: `TestNothingIsDeletedOnTheReportOfAWriterOfTheLastRelease`.

**Cost.** Until `finalize`, a leader with a registered archive asks the cores for their status every 10 s.

**Tests.** `TestNothingThatAnArchiveHasLostIsDeletedBeforeFinalize`, `TestACoreThatForgetsRemarksStoresAndJudgesAsTheOthersDo`,
and with the real v0.4.0 `TestTrimsBesideAnArchiveRollForthAndBack`.
