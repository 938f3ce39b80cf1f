# Many revocations choked a thin line

**Found by** an independent tester of the operator's tools. v0.2.0 has it too.

**How it showed.** With 2,500 names revoked, a restarted receiver behind 2 Mbit/s delivered nothing in a minute, and `submit` got no answer.

**Cause.** Every framed connection began with all revocations, 450 KB, in both directions and ahead of all else. Links were given up as silent before that had come, and the next one began again.

| option | result |
| --- | --- |
| Count those bytes as a sign of life | Not built. Each of a dozen connections would still carry them all, also to a node that has them |
| Send all when one digest differs | Not built. A node that lacks one would get all, on every connection |
| **Offer 64 digests, and let the other end ask for one bucket at a time** | Chosen. Connections share the work, what has come is kept, and frames pass in between |

About 20 still go unasked and first, the founding cores' before others. So a small list spreads as before, and a client of v0.2.0, which never asks, learns of every core that it trusts.

**Cost.** The rest of a long list takes a round trip for each bucket that differs. A `Subscriber` still gets the whole list at the start of each call, which counts as a sign of life.

**Tests.** `TestManyRevocationsCrossALineAboutOnceAndHoldUpNoFrame`, `TestAPeerThatAsksForTheSameRevocationsAgainAndAgainIsDropped`.

**A bug of the fix.** An independent tester revoked a core with 30 other names, and a connected client of v0.2.0 went on trusting it: news that was too long was left out whole.
The founding cores' revocations now go with it. Test: `TestAClientThatNeverAsksHearsOfARevokedCoreAmongManyNames`.
