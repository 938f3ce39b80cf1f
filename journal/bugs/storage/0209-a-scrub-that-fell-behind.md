# A scrub that fell behind (K6)

**Found by** a reading of the code. At a hundredth of the disk's time, a day of peak log takes two days to read, and a week's takes two weeks, with a day's pause on top. Damage could gather on all copies unseen.

**Fix.** Passes begin a day apart, and one that is behind that schedule rests less. It takes at most a fifth of the disk's time, so the bound holds for a log that the disk reads in under five hours. That share is the cost, and only for logs that take over a quarter of an hour to read.

**Test.** `TestScrubReadsALongLogWithinADay`, in simulated time.
