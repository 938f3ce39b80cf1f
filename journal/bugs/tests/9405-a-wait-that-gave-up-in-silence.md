# A wait that gave up in silence, and two deadlines on a crowded machine

**Found by** watching a run of CI. cmd/tidewater took 247.7 and 247.8 s in two runs, and only one test's nodes were left for the last two minutes.
I first took the time for the price of the simulators beside it, but no load gives the same figure twice.

**Cause.** `TestTrimSaysWhomItStrandsAndAsksOnATerminal` retires a worker, and waits until the status no longer has its name. If the worker had been late for 2 s, the list of past spells still has it, rightly.
The wait then ran out after 3 minutes, and the test went on and passed. That happened in 3 runs of 17 on four processors.

**Fix.** The wait leaves out the past spells, and fails if it runs out. It passed 40 runs of 40, twelve of them with a pause of up to 12 s before the worker is retired.

## Open: two failures under the race detector

Other work began during the step `race_processes`, at a load of 200. Two tests then met deadlines of the product's own. In `TestRequestsAtAndOverTheLimits`, the client took a silent core for dead amid 75 commands of 1 MiB.
In `TestAFrozenDepotKeepsItsWorkersAndLeases`, `await` got no read index in time. Neither is a wrong answer, and neither test is changed. I have not shown that the load alone was the cause.
