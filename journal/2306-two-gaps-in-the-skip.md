# Two gaps in the skip

**Found** by an independent test of [2301](2301-a-core-that-commits-wait-for-skips-its-backlog.md) on real processes, by a model.

## An archive gave up skipped commands

A writer that knew only the skipping core was told that the blocks were lacking. It advised `--accept-gaps`, and then gave up 859 of
901 commands. The wrong guess was that a writer always asks every core.

**Fix.** A core tells a writer of a hole only once no other core may fill it, and is unavailable until then. That also covers
damage under repair, and refills. **Test.** `TestAnArchiveGivesUpNoSkippedCommand`.

## A backlog that is still in memory is often not skipped

After its parents have timed out on a full link, a core pulls slots instead, if another has them in memory. It then asks for no skip,
and each slot that it accepts forbids one. Commits waited for up to 24 s with 60 MB behind 70 Mbit/s.

This is open, and marked in `TestACoreThatCommitsWaitForGoesOnAskingToSkip`. Not yet tried: keep a parent and accept no old slot while
a skip is wanted, and keep a checkpoint that has come until blocks have covered the votes.
Also, `View.Abreast` counts a late core that pulls slots, so its neighbor may think that commits need neither.
