# A cluster that ended before its test

**Found by** a run of CI on a busy machine, in which `TestFleetStatusFindsEveryStaleDepot` failed. Its output was not kept.

A model found three faults in the test, and none in the product.

| fault | evidence | fix |
| --- | --- | --- |
| `dev` and the programs in the background were ended after 3 minutes, the limit for one step. That held for all tests of the program | Under the race detector, at a third of a processor, the test takes 140 s. At a fifth, all five runs lost their cluster | They run until the test ends. Each wait keeps its limit |
| A stopped application counts as lagging for 30 s. A second receiver had to start and report within that time | Four of those five runs were waiting there | That receiver starts first |
| The archive's metric was read from one core, once status had shown the archive at any | From reading the code | It waits for that core |

**Left.** At a fifth of a processor three of five runs now pass, in 355 s. In the others `status` never got an answer within its own 1.5 s.

**A wrong guess** was that the application is stopped before its first report. The step before waits for one.
