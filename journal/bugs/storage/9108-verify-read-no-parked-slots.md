# `verify` read no parked slots

**Found by** a tester, on real processes. A core that had voted past a gap was stopped. With a bit flipped in an acknowledged command that it had parked, or with all those files deleted, `verify` exited 0.

**Cause.** It read the segments, checkpoints and snapshots. Parked slots came later, in files of their own.

**Fix.** It reads every slot that the log's gap calls parked, from the disk itself. Going by the gap and not by the folder finds missing files too, and passes over those of a gap that was given up.

**Left.** The daily scrub does not read them. A core can do nothing about such damage before its gap closes, and it meets it then.

**Test.** `TestVerifyReadsWhatIsParked` fails without the fix.
