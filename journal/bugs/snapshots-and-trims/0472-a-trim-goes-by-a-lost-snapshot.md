# A trim went by a lost snapshot

An independent tester of the snapshot fixes damaged the newest snapshot on every core. Readers got the one before, but a trim up to the newest was granted, and took the commands that they needed.

The facts know of no loss, and only they judged a trim. Now a core that has found a line's newest snapshot lost refuses such a trim, and releases no more than that for a retention.
It costs disk, also on a full one, until the snapshot is published again, replaced or withdrawn. Damage that no core has noticed yet still holds back no trim.

Test: `TestATrimStopsAtTheNewestSnapshotThatIsNotLost`. No test covers the retention's part.
