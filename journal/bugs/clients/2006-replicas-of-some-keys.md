# Replicas of some keys (H30)

**Found by** an independent test of the clients, by a model.

**How it showed.** A `Store` had passed 200 commands of other keys. The log was trimmed, and the store could not start
again. And one `Hold` on a replica without `tidewater/lease/` committed requests without end.

**Cause.** A store saves its position only with a command of its own. A request that the replica had filtered out looked
like one that a snapshot had overtaken, and was repeated.

**Fix.** A store with the method `Advance` is given each position that passes only other keys. A replica refuses a lease
request that it would not read, and names the key to add.

**Test.** `TestAStoreOfSomeKeysOutlastsATrimThatItHadPassed` and `TestAReplicaThatReadsNoLeasesAsksForNone`.

**What cannot be mended.** A store without that method stays as it was, and is warned of at its start. The replica has
no storage but the store's. Such a store saves a position only from a command or a snapshot. An empty `Apply` has no
command to take it from, and an invented or foreign one would be applied. After the trim, nothing shows that the missing
stretch had none of the store's keys, so `TrimmedError` is the true answer.

**Cost.** One transaction for each update, as a store of all keys has.
