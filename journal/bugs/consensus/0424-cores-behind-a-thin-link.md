# Cores behind a thin link

K61, found in the lab. **The late receivers are mended. That the cores stay behind is open.**

cores-return.yaml ran three times on real processes, on a machine that was 95 to 98% busy. No delivery was late, and the worst took 458, 249 and 213 ms. Before, two runs of three were late by up to 15 s.
Simulated, the worst is 108 ms, and under 0.8 s on four seeds with a link of 1.4 streams.

In all three real runs the slowest node stayed 15,000 to 18,000 commands behind, about 4 s, until the load ended. The cause is inferred from the arithmetic. A core that is behind feeds no receiver, so the region imports a copy of its own.
The cores' copy is the second. A link of 2.1 streams leaves 0.1 for the backlog, and one under 2 leaves nothing. A fix would have to let one copy serve both.

Neither simulator can show it. The agreement's has no receivers, and its cores catch up on 1.4 streams (`TestARegionThatReturnsCatchesUpOnOneCopy`). The fleet's stand-in for agreement catches up at a fixed rate.

Test: `TestCoresThatReturnBehindAThinLinkCatchUp` runs the scenario on real processes at a tenth of its rates, and is expected to fail.

## At a tenth of the rates

That test showed a second fault. On 7 Mbit/s the cores gained about 40 KB a second after the load had ended, and in about half of 29 runs on a very busy machine they were not level two minutes later.

- Idle statuses between four cores and three take a third of that link. Once it has a queue, cores call each other deaf, and the statuses that others then pass on take as much again or more.
- Each of the three takes a first window of 256 KB, gives its parent up when that takes over 0.6 s, and asks another for the same blocks. 11 MB were sent for 0.7 MB of progress.

Two changes were tried, alone and together, in two runs each: to halve the first window with each parent that fails, and to pass no status on to a core that does not hear the sender either.
No run had caught up 34 s after the load's end, so neither was kept. A fix would have to slow the statuses down on a link that they fill.
