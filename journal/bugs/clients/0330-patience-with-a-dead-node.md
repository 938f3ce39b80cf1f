# Patience with a dead node

K132, found by independent testers of the clients and of delivery. After an outage, a `Subscriber` with one dead address delivered up to 10 s later than its healthy node.

**Cause.** Its patience doubled after each round of failures, also when a node had promptly said `stale`. It then spent nearly all its time dialling the dead one.

**Fix.** Patience doubles only after a round in which no node answered, and an answer resets it. A dial never gets more than the least, since it goes on in the background. It costs more dials during an outage. The other half of K132, a core that is catching up, was fixed before: such a core says `stale`.

**Test.** `TestADeadNodeDoesNotDelayTheEndOfAnOutage`.
