# A fork that nobody recalls (K22, by another way)

**Found by** a tester of the fix for K22.

**How it showed.** Copies were put back, and nine blackouts followed, or one under v0.2.0. Then a disk from before the rollback returned. Its core served an undone command for the milliseconds until the first block stopped it.

**Cause.** A branch recalls eight forks. Beyond those, "it does not replace this log" only means that it cannot tell, and that was taken as confirmation.

**Fix.** Such a core withholds its log until it has gone on with the others' blocks, as far as they recall.

**Cost.** A core that missed so many blackouts serves no reader while it makes them up.

**Test.** `TestALogIsNotConfirmedByCoresThatHaveForgottenItsFork`.
