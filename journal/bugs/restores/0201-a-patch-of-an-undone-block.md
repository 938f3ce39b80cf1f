# A patch of an undone block (K118)

**Found by** an independent tester of disks. A patch outlived the cut of its log, and a restore took it to every core. When the new block of that number was damaged, the core signed and served the undone command.

**Cause.** A patch was checked only by its number, and none past the end of the log was ever removed.

**Fix.** A start, a backup and a restore remove the patches past the end. A patch is also refused if the damaged block's header can be read and differs, which covers most that earlier versions left.

**Test.** `TestPatchOfAnUndoneBlockIsNeverServed`.
