# A removed core looks like an idle stream

**Found by** an independent tester of the core, in code that was never released.

**How it showed.** A core that was removed and not yet stopped got no more blocks, and never told its readers that it was stale. A `Subscriber` with all addresses was 10 s late, and a JSON reader waited for ever.

**Cause.** A core that leaves stays live, which was meant for the second before its exit. The others drop a removed core in the entry that unseats it, so it may never hear of that.

**Fix.** It stays live only while it is in touch with a quorum. Its status says when to stop it.

**Test.** `TestARemovedCoreThatStillRunsIsNoIdleStream`. Its first form had three cores, and passed without the fix; with five it fails.
