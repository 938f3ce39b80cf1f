# Loosened tests of agreement and the store, and a guard without one

**Found by** a review of the changes to the tests. Putting them back showed no bug in the product.

| what was loosened | now |
|---|---|
| Seeds with gaps got faults half as often, so that commits would go on and gaps open | `-harsh` runs them at the full rate. The seeds without it are drawn as before |
| A restore that was abandoned beside the cluster's was no longer signed | With `-harsh` its core pledges a later history than the cluster's, which must stop nobody |
| Five tests of the store took any doubt about the end of a log | Each takes only the one that its scene causes: a crash, or a note that the power cut took |

The operator who signs a second, higher record while the first can still be finished is not back. The authority no longer does that, and `Past.Next` returns the first.

Entry [5001](../consensus/5001-the-only-copy-of-the-last-block.md) had a guard with no test: a promise of an earlier run proves no vote.
`TestThePromiseOfAnEarlierRunProvesNoVote` stages it, and without the guard a core cuts a block in another branch than the others. It takes five cores.
Among three, the core with the old disk is needed for the next leader, so it takes an incarnation, and the other guard suffices.
