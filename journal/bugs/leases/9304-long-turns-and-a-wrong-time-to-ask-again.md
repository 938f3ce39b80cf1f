# Long turns after outages, and a wrong time to ask again

**Found by** a tester, on real processes. After two outages of 12 s a Go client joined a line with a turn of 24 s, so its death delayed the next waiter that long.
And a caller who was refused just after a release, behind a dead waiter, was refused again at the time that it had been told.

**Causes.** The client takes a lag for lasting if two verdicts in a row were slow, however long ago. A place keeps the turn of its first request, so the quick verdicts that followed mended nothing.
The time in a refusal supposes that the roll call begins 0.5 s into the turn. Only a request begins it, and a caller who did not wait had gone by then.

**Fixes.** Both are in the client, since verdicts are frozen. A `Claim` that would ask for a long turn first measures one more verdict, with a request that changes nothing.
A caller who is refused before the roll call waits until that is due, and asks once more if the turn is still the same. It returns as soon as the first waiter has taken the name.
No other time in the error would have helped, since the next request would only have begun the roll call.

**Cost.** One more verdict before a slow client joins a line. A refusal can take 0.5 s longer, unless the call's deadline is under 2.5 s away: such a caller can still be refused twice.
So can one behind dead waiters of whom a later one has asked for a longer turn than the first.

**Tests.** `TestACallerWhoAsksAgainWhenItWasToldToGetsTheName`, and `TestOnlyALastingLagLengthensADeadWaitersTurn`. That one had required the long turn after a lag that was over, which is the bug.
It now requires it of a lag that goes on, and the short turn otherwise.
