# A name whose first address hangs (K145, by another way)

**Found by** a tester of the fix for K145.

**How it showed.** One name listed three cores, and the first was paused. Its kernel still took connections, so clients and a new receiver got nothing, though the other two committed.

**Cause.** Every dial began at the first address, and kept the first connection.

**Fix.** Each dial of a name begins at its next address.

**Cost.** The resolver's order of preference is lost. An address that never answers costs a dial 250 ms.

**Test.** `TestAnAddressThatTakesConnectionsHidesNoOther`.
