# Failed ballots were counted without a bound

[A reproduction](../../measurements/8500-the-reproductions-of-earlier-faults.md) paused commits for up to 5 s, also with v0.5.0. Each failed ballot doubles the allowance, up to
eight times and 4 s. The count went on beyond that, to 191, and comes down by one for each allowance in which a ballot works. So a storm of elections counted for 13 minutes.

| option | a dead leader's time in place, in the tuner's test | |
|---|---|---|
| As it was | Over 2 s, a minute after 30 failures | |
| Count to eight | 4.0 s for 16 s after 200 failures, 2.5 s at 19 s, and 0.34 s from 22 s on | It changes nothing unless more than eight fail |
| Never wait more than a fixed time for a silent leader | Not tried | That wait keeps a comeback's full lines from deposing a sound leader, and needs the fresh seeds and real runs that set it |

The bound is commit 1eb9161a. It passed the tuner's tests and the cores' simulated scenarios, and the benchmarks of entry 8100 ran with it. It is taken out again, since
the thousands of seeds have not run with it. Put it back once they have. The first 20 s would stay a known issue.
