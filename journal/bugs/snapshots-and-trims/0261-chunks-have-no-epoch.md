# After a blackout, a snapshot crawled through a receiver, or never came (K138)

**Found by** an independent tester of replicas. A tester of applications later found that proofs had turned the crawl into a hang.

**Cause.** A node serves chunks by an ordinary subscription, whose position took on the first chunk's epoch. The next chunk's number, 2^56 and up, was then
judged as an index in the newest branch, and refused. With a proof, the refusal began a search that could not end.

**Fix.** A chunk's number is no place in a history, so such a position accepts any epoch. `readChunk` already checks each chunk's. It costs nothing.

**Test.** `TestASnapshotFromBeforeABlackoutComesThroughAReceiverInOneCall`.
