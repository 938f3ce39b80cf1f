# A snapshot out of reach

**Found by** an independent test of the cores' disks, by a model (H24). While only a dead core might have a snapshot, a rebooted core did not vote, and the dead one could not be removed.

**Cause.** A fetch gave up only once every core had said that it lacks the bytes. Blocks have long gone without a core that is silent for 10 s.

**Fix.** A fetch does not ask such a core, by the same `View.Awaited`. If all others lack the bytes, the core owes the snapshot no more. It is not called lost, and the fetch goes on, so it is back when the silent core is.

**Test.** `TestASnapshotThatOnlyADeadCoreHasHoldsUpNoVoteAndNoRemoval`.

**The fix had a bug of its own,** which a second test found. The verdict stood until the next fetch had ended. So a core that had just returned could be removed with the last copy.
The verdict now names the cores that were left out, and lapses as soon as one is heard: `TestACoreThatReturnsWithTheLastCopyOfASnapshotIsNotRemovedAtOnce`.
