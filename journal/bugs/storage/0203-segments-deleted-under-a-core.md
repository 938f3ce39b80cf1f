# Segments deleted under a core (K160)

**Found by** an independent tester who staged other systems' failures. After `rm *.log`, a core went on voting with a clean status, and an acknowledged command was in one folder of three.

**Cause.** A write to an open file succeeds after its name is gone, and nothing looked at the names.

**Fix.** Four times a second, and at least every 10 s in a long log, a core compares its folder with what it wrote. It writes `meta` again, copies the open segment back to its name, and goes on in a new one. The blocks of other segments are fetched from peers, with a warning in status. A repair now goes on with the next damaged block at once, so a run is mended at the speed of the link.

**The wrong guess** was to stop as after a failed sync. A cleaner's rule is on every core, so the open files can be the last copies, and an exit would close them. Segments that were not open on any core are lost all the same.

A tester of this fix found that it gave up if the folder itself was deleted. The core now makes and locks that again, and stops if it cannot. That tester also cut the open segment in half, which the next write hid behind a hole, so each write now checks the size first. And a deleted segment takes the index of the one before with it, which is now checked too.

**Tests.** `TestSegmentThatVanishesWithAnIndexHidesNoBlock`, `TestFolderThatVanishesUnderTheLogIsMadeAgainOrEndsIt`, `TestFilesThatVanishUnderTheLogAreMended` (deleted, emptied and rotated files) and `TestSegmentsDeletedUnderARunningCoreComeBack`.
