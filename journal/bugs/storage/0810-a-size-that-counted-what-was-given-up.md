# A size that counted what was given up

**Found by** an independent tester of trims, by reading ([643](../snapshots-and-trims/0643-what-the-last-fixes-left.md)). A test of three cores then showed it, and a tester of removals saw on real processes that it let `cores remove` take the last copy.

**How it showed.** A core with a `retain-size` returned to peers that kept less and had deleted its next block. It took their checkpoint, and gave up commands that were well within its own retention, and that no other core served.

**Cause.** A core may take a checkpoint if the holder's log is at least as large as its own retention. The size that cores told was that of all their segments.
Those before the oldest block stay until a later checkpoint frees them, so it was too large by a segment or two. The guard of `cores remove`, and what readers are told of a trim, use the same figure.

**Fix.** A core tells the size of the segments that begin at its oldest block or later, which is what a retention itself counts.

**Test.** `TestWhatPeersHaveGivenUpDoesNotCountTowardsARetention`.

**Cost.** A core whose retention is a little larger than its peers' now waits where it used to give up its log. A log that begins inside a segment, as after a refill, is told as up to a segment too small until its retention next trims.
A core of the release before still tells the larger size.
