# A short wait took a name within a waiter's turn

**Found by** an independent test of entry [2965](2965-a-waiter-got-a-share-of-its-turn.md), by a model.

**How it showed.** A waiter with a `turn_ms` of 20 s was second, behind a dead one. A new caller came 13 s after the release, waited 1 s, and got the name.

**Cause.** A request without a turn, such as the last of a short wait, waited for the whole turns only of those who had asked since the name was free. For the others it went by their shares, here 2 and 10 s.

**Fix,** in format 6. It waits for the whole turn of everybody ahead. For one who has not asked again, that counts from when the name became free.

| option | why not |
| --- | --- |
| Wait for every running notice | Each short wait gives notice to those that ran out before it, so they could keep a free name from each other. Not tried |

**Cost.** A dead waiter further back keeps out callers who do not wait for its whole turn, a minute at most, as a dead first one always has.

**Test.** `TestNoShortWaitCutsTheTurnOfAWaiterBehindADeadOne`.
