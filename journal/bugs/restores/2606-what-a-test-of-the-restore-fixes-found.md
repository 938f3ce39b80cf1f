# What a test of the fixes of restores found

All were **found** by an independent test of entries 2600 and 2601, by a model.

**An "unsigned" format was founded, and then undone.** The first form of 2600 had `format --authority` hold its signature back. But a format has the first manifest, so the cores founded it anyway.
`found` exited 0, commands were acknowledged, and a depot that knew an earlier restore stopped every core.

Now `format --authority` always signs again. And `found` fails if the cores serve under the first manifest while the authority knows of a founded restore, which a plain `format` could always bring about.
**Test:** `TestFoundFailsBesideAFormatThatARestoreOutranks`. Such a format still acknowledges commands until a node tells it of the restore: that is condition 4 of the guarantees.

**Undone epochs pushed an ancestor out.** They took no ancestor's place when they were added, but the next restore kept the first seven forks of either kind. It now drops an undone epoch first.
Those are told by their numbers, so the encoding stays. **Test:** `TestNoAncestorGivesWayToAnUndoneEpoch`.

**A restore signed beside a site that an earlier restore had founded.** The backup had only the first site's addresses. The authority now keeps those that `found` last signed for, and `restore` asks there too.
**Test:** the end of `TestNothingIsSignedUnaskedUnlessEveryCoreIsKnownToBeStopped`.

**Open: `Restores` repeats if changing majorities are restored without `found`.** Signatures for the cores 1, 2, 3, 1, 2, 3 may be two restores of all, or three of two each, and the authority sees the same.
**Test:** `TestRestoresOnChangingMajoritiesAreCountedWithoutFound`, marked.

**A reader mixed two histories after a restore to before the first command,** also with v0.4.0. The next restore dropped that fork, but kept the older ones, which it had limited. Now the list ends there.
Drafts that v0.4.0 makes of such a backup differ, so restore all cores with one release. **Test:** `TestARestoreRevivesNoEpochThatAnEarlierOneHasWhollyUndone`.
