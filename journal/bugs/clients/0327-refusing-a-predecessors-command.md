# Refusing a predecessor's command

Two new bugs, found by an independent tester of applications. A resumed client called committed commands refused: past its first 8,192 when the cores had forgotten it, and at once when its context had ended.

**Cause.** It took its predecessor to be one window ahead at most, but a slow `done` lets that get three ahead of what is stored. An ended context was refused without a look at the numbers.

**Fix.** All numbers may be the predecessor's until the probe tells the next, and then one window from there. Within those a command is queued even if its context has ended, and one that finds no room is unknown. So a resumed client says unknown more often.

**Test.** `TestAResumedClientThatIsForgottenRefusesNothing`, `TestAContextsEndDoesNotRefuseAPredecessorsCommand`.
