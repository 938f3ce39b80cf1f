# The fleet simulator against the lab

*These figures are of the first gossip, which was replaced after 265f100; entries 100 to 106 say why, and by what.*

The simulator books whole frames where the lab books chunks, and has a stand-in for agreement. It counts from the first
core's decision, and the lab from the first acknowledgment or delivery. The question was whether it is close enough to
tune with.

Commit to delivery in ms, one run each. The simulator is at 2d8ce28 with `--noise 500us`. The lab ran on an otherwise
idle 32-core AMD EPYC virtual machine, whose host took some of its processor time.

| scenario | simulator p50, p99, copies | lab p50, p99, copies | lab's commit |
| --- | --- | --- | --- |
| storm (lab: first 44 s) | 18, 41, 1.000 | 20, 72, 1.001 | 90c8951 |
| dawn | 18, 43, 1.000 | 21, 65, 1.000 | 5f62f08 |
| herd | 28, 450, 1.005 | 34, 377, 1.003 | 5f62f08 |
| lopsided | 102, 599, 1.003 | 74, 334, 1.001 | 5f62f08 |
| churn | 16, 44, 1.011 | 16, 53, 1.002 | 2d8ce28 |
| mixed-sizes | 14, 66, 1.003 | 17, 87, 1.005 | 2d8ce28 |
| backlog | 14, 27, 1.009 | 22, 375, 1.011 | 2d8ce28 |
| peak | 17, 30, 1.000 | 21, 200, 1.000; and 27, 967, 0.999 with late pairs | 5f62f08; 2d8ce28 |
| fleet-night (first lab run: 20 s) | 18, 35, 1.000 | 45, 432, 1.002; and 1,688, 9,503, 1.113 with late pairs | 5f62f08; 2d8ce28 |

Where the machine has time to spare, medians agree within 40%, tails within a factor of two, and copies within 0.01. In
the last three rows it has none, and the simulator says nothing about that. Peak and fleet-night keep the machine 75 to
98% busy. The run of storm above lost 10 s of processor time to the host. At the same commit, runs of peak and dawn that
lost 140 to 150 s fell behind for good.

**A wrong guess:** that rarer, larger blocks would let fleet-night fit. Two runs with a block about every 80 ms both
collapsed, though neither had a quiet host and a warm machine.

At af746e3 the lab left a quarter of the machine free, and the two were compared again:

| scenario | simulator p50, p99, copies | lab p50, p99, copies |
| --- | --- | --- |
| storm | 18, 40, 1.000 | 18, 52, 1.000 |
| peak | 17, 30, 1.000 | 16, 35, 1.000 |
| dawn | 17, 38, 1.000 | 18, 40, 1.000 |
| backlog | 13, 29, 1.009, back in 17.9 s | 16, 44, 1.010, back in 17.5 s |
| churn | 16, 37, 1.002 | 15, 39, 1.001 |
| mixed-sizes | 14, 61, 1.002 | 17, 75, 1.009 |
| lopsided | 96, 415, 1.000 | 74, 317, 1.001 |

## Large fleets

The fleet-storm schedule with blocks of 256 KiB, with 8% of the receivers killed as in the file, at 65e17c0:

| receivers | p50 | p99 | max | late pairs | copies | depth | most copies from one core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,500 | 43 | 110 | 335 | 0 | 1.000 | 11 | 2.9 |
| 10,000, with `--warmup 12s --duration 44s` | 54 | 500 | 2,619 | 488,420 | 1.001 | 14 | 3.0 |

With 10,000 receivers a quiet second has a p99 of about 87 ms. **It misses the promise** when the 806 busiest relays die,
and all is well again after 5 s. In the first second the depth reaches the limit of 63. The likely cause is that orphans
attach below one another in chains. The run took 50 minutes.

Since bbeda1d an orphan moves only to a neighbor that has the block it lacks, unless none turns up for P/4. Other things
changed too, so that is not shown to be the cure. At 80d6d9e the whole schedule with 10,000 had no late pair, and a worst
wait of 746 ms. Half of a region still waits over 400 ms in the second after the deaths, and why is not known.
