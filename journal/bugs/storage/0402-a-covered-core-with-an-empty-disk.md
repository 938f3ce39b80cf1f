# A covered core with an empty disk waited for ever

**Found by** an independent tester of the cores. With one of seven set aside, the covered region failed, and one of its cores came back with an empty folder.
The three witnesses ran, and should have sufficed. It waited for a fourth, and nothing committed.

**Cause.** An empty log joined an epoch only on the word of a majority, or of all. So it never came to the recovery, which has the rule for covered cores.

**Fix.** It also joins the epoch of all witnesses of a frozen list that covers it, if they are sure and no core that it hears has a later one.
The danger is a restore that they all missed. But a founding meets every core of its list, so their disks would be old copies, which with the empty one are more than may be lost.
Joining only lets the core catch up. It votes by the recovery's rule, as before.

**Test.** `TestACoveredCoreWithAnEmptyDiskRecoversFromTheWitnesses`.
