# A removal took blocks that were out of reach

**Found** by an independent test of the cores, by a model. The only core was exchanged while reads of an old segment gave EIO. After 11 s the new core voted without
those commands, and the removal of their last, intact copy passed unasked.

**Cause.** After 10 s a hole that rests on failed reads counts like damage. That is right for voting, which a later fill makes good. A removal is final.

**Fix.** A status says whether reads fail. No core that still answers leaves while the others lack a block that it has, or has only failed to read. Proven damage
forbids nothing, as before. The field is the last of its list, so v0.4.0 skips it.

The same test found that a trim during 3 s of EIO gave up the base checkpoint. Entry 2250 had ended that unless a reader had met the fault. It now also takes a fault that has lasted.

**Tests.** `TestNoRemovalTakesTheLastCopyOfBlocksThatCannotBeRead`, `TestNoCheckpointGoesBecauseItCannotBeRead`.

**Cost.** A core whose bad sector holds a last copy must be stopped before it can be removed.
