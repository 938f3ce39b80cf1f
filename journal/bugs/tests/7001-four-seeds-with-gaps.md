# Four of 8,000 fresh seeds failed, all through the simulator's own faults

All are `TestSeeds -gaps` at daa1a262. No rule of the product changed.

| seed | said | cause | now |
|---|---|---|---|
| 108282, 108960 | A parked file is damaged | A spare began as a copy of a disk that a fault had damaged. The check excused only the disk that was hit | It excuses such a copy too, and nothing else |
| 108605 | Two decided values differ | They differ in `Branch`, which the sequencer takes the maximum of. An earlier block was already in the higher branch, so both give the same block | The check ignores a branch that an earlier block has opened. Blocks are still compared whole |
| 107060 | Restored cores commit nothing | They waited to hear whether anybody had a lost snapshot, and three had no address. A real core adds its configured addresses to its offer, and the simulated one did not | Both call one function |

I first took the last for a product bug in the wait for snapshots, since all five cores said that they owed one.
