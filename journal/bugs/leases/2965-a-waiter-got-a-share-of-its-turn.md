# A waiter behind a dead one got only a share of its turn

**Found by** an independent check of a record of lease calls, by a model.

**How it showed.** A waiter with a `turn_ms` of 20 s was second, behind a dead one. The third got the name 12 s after the release.

**Cause.** The k-th waiter's turn is 1/k of what it asks for, so that many dead cost little. Its notice was made of that share.

**Fix,** in format 6. No notice ends before the waiter's whole turn has passed, since the name is free or since it should have asked again. Notices run side by side, so many dead still cost little.

**Cost.** A dead waiter further back delays those behind it by its whole turn, if that is longer than the shares before it.

It left a gap for callers who do not wait: see [2966](2966-a-short-wait-cut-a-turn.md).

**Test.** `TestAWaiterBehindADeadOneHasTheWholeTurnThatItAskedFor`.
