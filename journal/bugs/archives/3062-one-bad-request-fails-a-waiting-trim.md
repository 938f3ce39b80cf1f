# One slow or failed request can fail a `trim` that waits for another archive

An independent test of [2910](../snapshots-and-trims/2910-trim-went-past-a-lack-that-it-had-found.md)'s fix, by a model, had `trim` wait for a follower's slow look. One request to the other store took 9 s, or got a 403.
The trim failed (4 of 4), and deleted nothing. After the slow request its error named only the follower's archive. Before that fix it worked (3 of 3), so this is a regression.

**Cause.** `trimOnceSeen` gives up when a look for which it has vouched no longer counts, with most of its 30 s left. A stale look is not among the causes that it reports.

**Open.** It was found too late for a fix to be tested, and 2910's fix stays, since it prevents a loss. Not tried: pause past `repeatWithin`, await fresh looks, and ask anew.

**Test,** expected to fail: `TestATrimThatWaitsForAFollowerOutlastsOneBadRequestToAnotherStore`. Without the bad request it requires the trim.
