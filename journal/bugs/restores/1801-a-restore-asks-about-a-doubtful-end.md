# A restore asks about a doubtful end (L24, L2)

**Found** by an independent test of restores, by a model. `restore` exited 0 without a question from a disk that lacked
its last segment (131 of 1,137 commands), from one whose last segment was cut, from a damaged disk beside an archive
that went a little further, and from an archive that ended before `--until` or lacked its end.

**Causes.** Nothing in a folder said how far the log had come, since the mark goes with a reboot. Only the leading
source's report on its end was read. A time was never compared with the end.

**Fix.**

- A core notes its last index in the file `reached`, each second in which that rose, and when it stops. `verify`,
  `export`, `backup` and `restore` call a log damaged that ends before it. The note only rises, because a core that
  starts by itself after a reboot would otherwise wipe the evidence. v0.4.0 ignores the file, and it stays a true lower bound.
- A start does not use the note. Copies of running cores' folders can have a note that is newer than their segments, and
  to call them all lost would turn a blackout into a restore. Such a core is not sure anyway.
- `Report.Doubt` is for an end that is neither proven nor damaged: an incomplete last write, or a time that no source
  reaches. It takes consent, and a backup's note keeps it.
- Every source's lost end counts (`job.doubtEnd`).

**What no disk can show.** A cut exactly between two frames, or the loss of a new segment, that takes only what was stored
after the last note. That is the last second of blocks before a crash, and the accepts after them. The folder then equals
that of a core which crashed a moment sooner. Closing that would take a second sync before each vote.

**Tests.** `restore/ending_test.go`, and `TestRestoreAsksAboutAnArchiveThatLacksItsEnd`.

**Cost.** One sync of 20 bytes a second, beside the writer. A backup of a disk that a power cut tore now asks.

**Open.** A second reading, by a model, holds that what is left can be fixed. No fix was tried.
Test, expected to fail: `TestACutBetweenFramesAfterTheLastNoteTakesConsent`.
