# A cut-off core hides a snapshot

Found by an independent tester of the fixes to agreement. A reader whose first address was a core cut off from the others never
loaded a snapshot published during the partition, and logged nothing.

The reader learned the snapshot's name from a healthy core, but always asked for the chunks at its first address. That core said
that it had no such chunk, a core's word is final, and the reader chose the same snapshot again, for ever.

Each try now begins at the next address. The first try still follows the order of preference. It costs a cut-off core's reader one more
try, and a reader whose snapshot is replaced during the load takes the new one from its second address.

Test: `TestASnapshotLoadsThoughTheFirstCoresAreCutOff`.
