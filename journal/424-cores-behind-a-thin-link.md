# Cores behind a thin link

K61, found in the lab. **The late receivers are mended. That the cores stay behind is open, and has no test.**

cores-return.yaml ran three times on real processes, on a machine that was 95 to 98% busy. No delivery was late, and the worst took 458, 249 and 213 ms. Before, two runs of three were late by up to 15 s.
Simulated, the worst is 108 ms, and under 0.8 s on four seeds with a link of 1.4 streams.

In all three real runs the slowest node stayed 15,000 to 18,000 commands behind, about 4 s, until the load ended. The cause is inferred from the arithmetic. A core that is behind feeds no receiver, so the region imports a copy of its own.
The cores' copy is the second. A link of 2.1 streams leaves 0.1 for the backlog, and one under 2 leaves nothing. A fix would have to let one copy serve both.

Neither simulator can show it. The agreement's has no receivers, and its cores catch up on 1.4 streams (`TestARegionThatReturnsCatchesUpOnOneCopy`). The fleet's stand-in for agreement catches up at a fixed rate.
