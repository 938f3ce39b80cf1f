# `trim` said that nothing was trimmed, and it was

**Found by** an independent tester of disks and refills. The index lay in a segment that every core had lost, and one core was being refilled.

**Cause.** That core refused an index beyond its log. The others had the trim decided, and then failed to make it. `trim` printed the one refusal and dropped the failures.

**Fix.** It is a refusal only if every core refuses or is plainly down. Otherwise `trim` prints each core's answer, and says that the trim may have been made. A core that fails after the decision says that it is decided.

**Test.** `TestATrimIsCalledRefusedOnlyIfNoCoreMayHaveMadeIt`.
