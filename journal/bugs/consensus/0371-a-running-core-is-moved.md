# A running core is moved

**Found by** an independent tester of the core, in code that was never released.

**How it showed.** `cores move` of a core that was refilling exited 0, and said to start it at its new address. Two processes would then have run as one core.

**Cause.** "It still runs" was judged by the cores that vote.

**Fix.** Any core that was just heard runs.

**Test.** `TestACoreThatRunsIsNotMovedThoughItDoesNotVote`.
