# An empty start cost the mark (H26)

**Found** by an independent test of disks, by a model. A restore was given up after one core had been started with an empty folder. With its folder
back, that core was not sure, and commits waited for a dead core.

**Cause.** Only a drafted log spared the earlier log's mark (entry 1805).

**Fix.** An empty log spares it too, until it stores a charter.

**Why that is safe.** The mark must go before anything rests on the empty log in the earlier one's place.

- It neither promises nor votes without an epoch. The writer stores the charter, and so removes the mark, before any later record.
- Another core's recovery ends only on ledgers that have its new incarnation on disk, which is such a record.
- A founding may rest on its word that it is empty. The founders are then a majority, and their own marks are gone. So the earlier log returns as one
  that has missed a restore, which a core on another machine can do anyway.

**Test.** `TestAnEmptyLogThatJoinsNothingLeavesTheEarlierOneSure`. It costs nothing.
