# `Read` called the stream idle just after a cut

**Found** by a tester. A region with a core and a receiver lost its line, and the majority acknowledged a command. A `Read` that began after that returned an empty page without `stale`: in 5 of 5 cuts, for calls up to 0.4 s after the cut.

**Cause.** The core ticks until it misses the others. The receiver is stale 2 s after the last tick, and `Read` waited for just 2 s.

**Fix.** A page is idle only once [a read index confirms it](../../decisions/9600-idle-is-the-cores-word.md), which also has the cost. The script then passed 5 of 5 cuts.

**Tests.** `TestNoPageCallsTheStreamIdleBesideACoreThatWasJustCutOff`, of whose ten cuts four failed before, `TestAnEmptyPageIsIdleOnlyOnTheWordOfTheCores` and `TestPollersShareOnlyQuestionsThatFollowTheirCalls`.
The first was wrong at first: the other cores dialed the depot, which so was never cut off.
The relay's stand-ins for cores served no read index, so their receivers never said idle. They now do.
