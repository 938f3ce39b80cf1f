# A failed read answers no roll call

**Found by** an independent test of the cores' disks, by a model (L28). Two cores failed reads for 3 s while the third refilled. That one leapt over their blocks, and voted without them.

**Cause.** A failed read made a hole, and a status told of that as of any other. All peers seemed to lack the blocks.

**Fix.** The log says whether a hole rests on failed reads that have not lasted. While one does, the core answers no roll call, so no peer takes it to lack anything. It takes back earlier answers too,
since it may have answered before it met the hole. It also calls nothing lost itself. That needs no new field, so peers of v0.4.0 wait as well.

**Cost.** A leap over blocks that no disk can read comes 10 s later.

**Test.** `TestAHoleThatMayPassShowsNoLoss`.
