# Busy hosts

K64, found in the lab and by the independent checks. **Open.** The machine was too full to measure real processes again, and no fix was tried.

Wide draws with short hosts were run again with ample ones. Four were late only with the short ones: 269, 380, 584 and 659. Each has a quarter more processor time than it needs.
380 waits 2.7 s, against 0.7 s with ample hosts. `--why` names hops, and not a host, so the delay seems to come by way of the choice of parents. That was not traced.

All four are on time in f31d17d's simulator, which charged for only 50 blocks a second. The evidence that f31d17d has this bug is from [real machines](../../measurements/0105-the-full-size.md).
Recovery from a shortage of processors [is mended](0423-staying-behind-after-an-overload.md).

Test: `TestHostsWithLittleTimeToSpareAreOnTime`, expected to fail.
