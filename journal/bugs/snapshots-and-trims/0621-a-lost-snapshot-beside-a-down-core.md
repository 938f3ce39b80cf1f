# A lost snapshot beside a core that is down

**Found by** an independent tester of the operator's tools. The newest snapshot was damaged on every core, and a trim was refused. With one core stopped the same trim went through, and readers hung.

**Cause.** Every snapshot that was not proved lost counted as good, and one unanswered fetch undid the proof.

**Fix.** Trims and retention go only by a snapshot that the core has, or that a peer says just then that it has. A loss stands while fetches fail for want of a sender.

**Cost.** A trim past a lost snapshot needs `--past-snapshot` even if all retentions have deleted the other way already, since no core knows that of the others.

**What stays.** A core that starts while another is down cannot prove the loss. It holds trims back, but offers the snapshot, and its readers wait for that core. Damage that no read or scrub has met is not known.

**Test.** `TestALostSnapshotStaysLostWhileACoreIsDown`.
