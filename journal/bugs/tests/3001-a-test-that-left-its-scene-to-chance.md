# A test that left its scene to chance

**Found by** CI: `TestTheLastDiskBringsBackWhatWasJustAcknowledged` said that every command was in a block, so that it tested nothing.

**Cause.** The test needs a disk with a vote for the last commands, and without their block. It took the first disk that had the commands. If the other two cores
decided before that core's writer ran, the vote and the block went into one frame. The product was right.

**Fix.** The third core is stopped first. So nothing is decided before the surviving follower's vote is on its disk. The assertions are unchanged.

**Method.** Virtual time does not fix the order of goroutines, and the race detector shuffles it. A build whose runtime has `randomizeScheduler` set, through
`go test -overlay`, shuffles as much and runs several times faster. With it the old test failed in 1 of 1,200 runs, and the new one in none of 1,600.
