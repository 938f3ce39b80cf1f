# `trim` waited for a hung store, and then answered with old looks

An independent test of the archive's fixes, by a model, found that `trim` was silent for a minute beside a hung bucket, and for good beside a hung mount, although a follower
would have answered. It suspected that the looks from before that wait still counted. A test showed it: the cores trimmed what a store had lost 75 s earlier.

**Cause.** `trim` looked at each store once, in turn, before it asked for the trim.

**Fix.** It looks at all at once, and again every 4 s while it waits. A look stops counting 30 s after the next should have ended. After 4 s it names each store that it waits for, and
asks for the trim, so that a follower's answer will do. In format 5 it first waits for each look, since a core of v0.4.0 would not ask.

| option | why not |
| --- | --- |
| A limit on the first request | [2907](2907-a-sleeping-store-stopped-the-retention.md) |
| A limit on the whole look | A look lists each hour of the log, so a long log could never be trimmed |

**What failed.** Fresh looks were not enough. A core keeps its question for a trim that is repeated at once, so the first answer stood for the whole wait. `trim` now pauses every 30 s, and gets a new question.

**Cost.** More requests to the stores while a trim waits. Beside a hung mount it waits until it is interrupted, if there is no follower or the format is 5.

**Tests.** `TestATrimDoesNotWaitForAHungStoreWhoseFollowerAnswers`, `TestATrimThatWaitsForOneStoreSaysSoAndGoesByNoOldLookAtAnother`.
