# When a Pipeline ends

K120, found by an independent tester of the clients. After a probe or a repeat, a call whose client had closed its side never ended, or ended with OK and up to 99 of 100 commands unanswered.

**Cause.** What was owed was the gap between two highest numbers. A probe raised them to 2^62, and a repeat lowered one for good.

**Fix.** A session counts its attempts that have no verdict. That costs 8 bytes for each unanswered command.

**Test.** `TestPipelineEndsWhenItHasAnsweredProbesAndRepeats`.
