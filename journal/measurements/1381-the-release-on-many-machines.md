# The release on many machines

One machine is full with 1,000 processes at a tenth of the peak ([1180](1180-a-thousand-processes.md)), and the simulator has approved of what then failed on real machines.

**The questions.**

1. fleet-herd had a p99 of 823 ms and 0.3 s to spare. Do the changes to the estimate of a full uplink, and to bursts, cure that with real receivers, at no cost to fleet-model and fleet-morning?
   That takes the same 31 machines of 8 cores as before.
2. Do 993 real receivers carry the whole peak on lines of 200 Mbit/s? fleet-broadband has never run. Its packed stream is about twice fleet-model's, under which the receivers' 27 machines are up to four fifths busy.
   So it gets twice as many of them, for that one run.

## The first try measured the machines

One run each at 827dc11, with the logs in memory. The busiest machine was 80 to 88% busy.

| scenario | p50 | p99 | worst | late pairs | most time stolen from a machine |
| --- | --- | --- | --- | --- | --- |
| fleet-morning | 98 | 461 | 2,959 | 0.45 million | 40% |
| fleet-herd | 194 | 1,229 | 4,156 | 2.1 million | 61% |
| fleet-model | 103 | 11,141 | 42,337 | 87 million | 50% |

Nothing was lost or reordered. **The next question** is whether the machines or the new code made them late. Twice the machines for the same receivers answer that.

## Mostly the machines

With 27 more, one run each:

| scenario | p50 | p99 (asked) | worst | late pairs | most time stolen from a machine |
| --- | --- | --- | --- | --- | --- |
| fleet-herd | 118 | 688 (300) | 2,304 | 30,118 | 64% |
| fleet-model | 91 | 194 (160) | 975 | 0 | 64% |

The guess that twice the machines would be half as busy was wrong: the busiest was still at 85 to 88%, with more of its time stolen.
So the collapse needs starved machines, but these runs neither show a gain over [1180](1180-a-thousand-processes.md) nor rule out a loss. That would have taken the old build in turn on the same machines, and it was not at hand.
**fleet-herd is not cured.** fleet-broadband was not run, since these machines could not have carried it.
