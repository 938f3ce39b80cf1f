# A page that is asked for again

**Found by** an independent test of `await`, by a model. A worker's connection broke after its first page, it asked again, and `await` said `short` for good.

**Cause.** Entry [1900](1900-every-served-worker-counts.md) took every such repeat for a second worker with the same `instance`.

## A fix that was undone

It counted calls that look alike as they would count with distinct instances. A first call, and one on a new connection that then carries the next, would be a restart, so it counted one worker.
That needed another scene in `TestADeadWorkerIsMissedBesideOneThatLooksAlike`. An independent test, by a model, found the new scene less strict: on real processes the old one now gave a yes without the first caller.
A false yes is worse than a false `short`, so the fix is gone, and that test has both scenes.

## What no receiver can tell

Both scenes are also one worker's retries, byte for byte. So one of the two gets a wrong answer, and a no is the safe one.
`TestAwaitCountsAWorkerThatAsksForAPageAgainOnce` is marked.

| option | verdict |
| --- | --- |
| Believe the `instance` | A false yes if it was copied |
| Tell them apart by the time between the calls | A guess |
| A token in each page, which the next call returns | Callers would have to change, and a new `instance` for a retry does the same today. Inside the proof, v0.4.0's nodes would refuse it |
