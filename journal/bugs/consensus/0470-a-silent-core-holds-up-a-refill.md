# A silent core held up a refill

An independent tester of the snapshot fixes hung one core of five, and replaced another. That one had no vote for minutes. The fix in 290 had caused it.

While a core replays the log, its facts name snapshots that the others removed long ago. It fetched each in turn, and each fetch waited out the silent core.
Now a fetch ends when its snapshot no longer counts. It costs a look at the facts every few milliseconds during a fetch.

Test: `TestAFetchEndsWhenItsSnapshotNoLongerCounts`. In the tester's script the core is ready after 4 s.
