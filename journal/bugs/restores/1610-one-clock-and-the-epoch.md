# One clock and the epoch

**Found by** an independent test of the cores, by a model. In a blackout one core of seven started with its clock in 2099. The epoch went above 2^53, which JSON readers cannot hold, and stayed there.

**Cause.** Each core draws the number from its own clock, and the highest wins.

**Fix.** A draw of 2^52 or more is held to the median of the cores' clocks.

**Not chosen.** Holding every draw to the median. After a power cut most clocks may be far behind, and the highest then keeps the new branch above that of a lost history.
So a clock that is ahead, but before 2059, still raises the number, within its range.

**Test.** `TestOneClockFarAheadKeepsTheEpochWithinADouble`.
