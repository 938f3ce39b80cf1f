# A relay in trouble told nobody but its children (part of S7)

**Found by** a model, tracing late runs of two liars behind 200 ms, lane by lane. All figures are simulated.

**How it showed.** A laggard asked for 16 strands, and its core saw a wish for none for over 4 s. It caught up at 1.5 times the stream, where others had 3 to 6.

**Cause.** Statuses have a budget, and children go first. A relay whose lag keeps changing spends all of it on them, so its parent and idle neighbors got no Status at all.
Staged by hand, one neighbor that probes without pause silenced a node's heartbeats for good, and links end after 8 s of that.

**Fix.** A call for more strands, and a heartbeat that is 2 s overdue, do not wait for the budget. That costs at most one Status a link in 3 s, and three as a link widens.

**S7 stays open.** This cause was in five of the first eleven late runs that were read. But 9 of 200 seeds were late before and after, and then 2 of 100 fresh ones.
Most of the rest need no liar: one lane of a laggard hangs below a relay of 10 Mbit/s, at 1.0 to 1.5 times the stream, and a lane that gains does not import.
Calling such a parent slow gave 7 of 200, which is within the noise, and was left out. The weak relay is often further up the path.

**Tests.** `TestARelayThatOwesItsChildrenStatusesStillAsksForStrands`, `TestARelayThatOwesItsChildrenStatusesKeepsItsOtherLinks`.
