# Two attempts that failed

## A hostile receiver poses as one of v0.4.0

This follows entry [2358](../consensus/2358-a-verdict-needs-the-cores-word.md). A reader that meets only the thief has nothing but its credentials.

**Tried.** A mark in the certificate of each new authority, with which a reader always demands evidence. The marked test then passed.
But an authority's age does not tell its cluster's format. Under one that is not in format 6, readers waited for ever in place of a true verdict
(`TestATrueErrorEndsASubscriptionWhateverItsOtherNodesDo`), and the mark cannot be taken back. No upgraded cluster would gain. So it is not in.

**Left to try.** A mark in credentials that are issued after `finalize`, with its epoch. The authority's folder does not learn of that step today.

## A page that is asked for again

This follows entry [2353](../workers/2353-a-page-that-is-asked-for-again.md). An independent test of the clients, by a model, found the same false `short` for a worker
that dials for each call and goes on from the middle of a page.

**Tried.** To take a call with the same `instance` and keys, from anywhere in the last page, for the same worker. The tests of copied instances then miss a worker,
since their calls are the same. A false yes is worse, so it is not in.

**Weighed.** A tag in each page's proof, from format 6 on. A first call has no proof, and proofs would differ between nodes.
