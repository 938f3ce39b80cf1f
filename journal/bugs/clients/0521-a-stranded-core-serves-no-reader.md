# A stranded core serves no reader

**Found by** an independent tester of this round's fixes, by reading. A core that cannot catch up has the last copy of its commands, and readers of those are told that they are trimmed.

**Cause.** Such a core refuses all readers, since they [hung at the end of its log](../delivery/0230-a-checkpoint-took-the-whole-log.md).

**Why it stays.** No fix was tried. Gossip and `TrimmedError` know only where a log begins, and this history has a hole. Both would need its end too. A reader of those commands would still meet the hole next. Nothing is deleted.

**Test.** `TestAReaderGetsTheCommandsThatOnlyAStrandedCoreHas`. The bug was [fixed later](../snapshots-and-trims/0720-a-stranded-core-serves-its-log.md).
