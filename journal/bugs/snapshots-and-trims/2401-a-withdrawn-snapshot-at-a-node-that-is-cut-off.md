# A node that was cut off offered a withdrawn snapshot (W13)

**Found by** a reading of the manual, by a model. [2014](../leases/2014-limits-of-leases-and-submits.md) had called it a limit, and a second reading showed that it was only a price.

**How it showed.** An operator withdraws a wrong snapshot and restarts the replicas. One whose node is cut off loads the same snapshot again.

**Cause.** A node already said that its list of snapshots was stale. The loader heeded that only before it called a gap final, and otherwise chose from the list.

**Fix.** `loader.choose` takes no snapshot from a stale list, and waits. Nodes and the Go client share that function, so it holds for `Subscribe`, `Read` and embedded
receivers. `NewestSnapshot` says `stale`, as before. A node takes up to 4 s to notice a cut, so `snapshots withdraw` waits that long before it ends.

**A test of this fix,** by another model, restarted a receiver beside the cut-off core. It was handed the last tick, took that for fresh, and served the snapshot. A first tick now counts
only once a later one follows, or a core says that it is in touch. A receiver that only neighbors feed waits a second or two longer for that.

**Cost.** During a partition no application starts from a snapshot on the minority's side. One that needs none still starts. A load that has begun goes on.

**Limits.** This is a lease and no read index. It rests on a core missing the others within 2 s, which forced tuning can delay, and on ticks not being held back by
a hostile relay. A Go `Subscriber` of v0.4.0 chooses for itself, and still ignores `stale`.

**Test.** `TestANodeThatIsCutOffOffersNoWithdrawnSnapshot`, now at a core and a receiver, 4 s after the cut in place of 10, and again once a majority is back.
