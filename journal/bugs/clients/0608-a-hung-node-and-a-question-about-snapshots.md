# A replica waited 10 s on a hung first address (K132, by another way)

**Found by** an independent tester of clients. The script that had first shown it passed only because its replica has no application's name, and so no longer asks for snapshots.

**Cause.** The question for the newest snapshot went to one node at a time, and waited 10 s for each.

**Fix.** After a second the next node is asked too. A shorter timeout would not do: on a slow line the only node that is in touch with the cores would never be heard.

**Test.** `TestAHungNodeHoldsUpNoQuestionAboutSnapshots`.
