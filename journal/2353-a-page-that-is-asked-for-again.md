# A page that is asked for again

**Found by** an independent test of `await`, by a model. A worker's connection broke after its first page, it asked again, and `await` said `short` for good.

**Cause.** Entry [1900](1900-every-served-worker-counts.md) took every such repeat for a second worker with the same `instance`.

**Rule.** Calls that look alike count as they would with distinct instances, under the worst way to share them out. Call the workers A and B.

| calls for one page | worst reading | count |
| --- | --- | --- |
| A first call, and one on a new connection, which then carries the next | A, B, B: a restart | 1. This was 2 |
| Three, each on its own connection | A, B, A: B has died beside A | 2 |
| The page before, and then this one twice, each on its own connection | A, B, A | 2 |

**Fix.** The doubt about a repeated first call stands only until the next word. If that comes on the same connection, it is dropped.

**Tests.** `TestAwaitCountsAWorkerThatAsksForAPageAgainOnce`. `TestADeadWorkerIsMissedBesideOneThatLooksAlike` staged the first row, where distinct instances give a yes too.
It now stages the second, in which that bug first showed.

## What no receiver can tell

The last two rows are also one worker's retries, byte for byte. So one of the two gets a wrong answer, and a no is the safe one.
`TestAwaitCountsAWorkerThatDialsForEachCallAndRepeatsOneOnce` is marked.

| option | verdict |
| --- | --- |
| Believe the `instance` | A false yes if it was copied |
| Tell them apart by the time between the calls | A guess |
| A token in each page, which the next call returns | Callers would have to change, and a new `instance` for a retry does the same today. Inside the proof, v0.4.0's nodes would refuse it |
