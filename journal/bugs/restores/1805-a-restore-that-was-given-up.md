# A restore that was given up left a blackout (H26)

**Found** by an independent test of restores, by a model. Two of three cores were restored, started, and put back before
`found`. They then waited for the dead third.

**Cause.** Any start that is not sure removes the core's mark, so that no other copy of its folder can be sure afterwards.
A restored log did so too, although it can neither promise nor vote before its founding.

**Fix.** A drafted log leaves another log's mark alone, and removes it just before it stores its pledge.
**Test:** `TestARestoredLogDisprovesTheEarlierOneOnlyOnceItIsPledged`. It costs nothing.

**Left open.** An independent test showed the same with a core that was started empty. Running cores do use an empty log's statuses,
so sparing the mark there needs a safety argument that was not made. `TestAnEmptyLogThatJoinsNothingLeavesTheEarlierOneSure` is marked.
