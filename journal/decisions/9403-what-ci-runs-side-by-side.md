# What CI runs side by side

**Problem.** A run took 1,687 s on 32 processors, and two rounds of work were lost because none passed. Most failures were deadlines of real nodes, at loads of up to 350, on a host that withheld up to 60% of the time.

| phase | s | waste |
|---|---|---|
| Tools and lint | 77 | Few processors |
| Plain tests | 113 | A tail of tests that wait |
| Simulators | 353 | One test of 200 s on one thread |
| Long tests | 169 | Real nodes beside tests in virtual time, with 32 threads for each package |
| Race detector | 692 | The same, and then a build for each package in turn |
| Timed runs | 283 | |

| option | outcome |
|---|---|
| Take tests out of the race detector | Less cover |
| The race detector's tests in virtual time beside real nodes, at a low priority | Their packages also have tests in real time, which would starve (journal 0600) |
| The simulators beside real nodes, at a low priority | Not tried. It would save most. But a priority holds only within the guest, and the worst runs had both a full machine and much stolen time |
| Keep each step's verdict under a hash of its inputs | CI runs in a fresh clone, and a kept pass is what journal 9401 is about |
| **The simulators and lint under `SCHED_IDLE`, beside the tests that start no nodes. Real nodes run apart from all that only computes** | The tails are filled, and real nodes have less beside them than before |

A step fails unless it records that it has passed, so a job that is killed cannot be overlooked (`TestARunFailsUnlessEveryJobPasses`).
Each job prints its processor time, and the run prints the most disk that it held.

`.ci/changes` compares sets of tests and marks. For a merge it joins the parents' sets, so it finds the mark that was put back inside d053bba8, and repeats nothing that a parent did.
