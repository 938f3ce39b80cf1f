# One slow clock let two holders overlap (K126)

**Found by** an independent tester who tried the faults of other systems. With one core of three away, the time followed the slow clock, and leapt when
that core returned. A lease that was granted meanwhile ended early.

It was already fixed: no wall clock has a part in lease time. The simulator's rule of lease time holds that under any wrong clocks, and catches the planted
defect "leases run on the wall clocks". The tester's script passes. The stream's wall time still follows the slower of two clocks, as docs/state.md says.
