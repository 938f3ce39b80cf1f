# The simulator's checker counted a quorum by the wrong list

**Found by** CI, at seed 740 of the agreement's simulator: a block came back from a blackout in another branch, and the checker called that two orders.

**What had happened.** The block held the change that ended a core's time aside. Under the list before it, every quorum had to include the one witness. That core cut the block, and then lost its disk in a blackout.
The votes of the two others were no quorum of that list, so the disks did not prove the slot decided, and it moved to the new branch. [That is the rule](../../decisions/0125-a-position-proves-its-history.md), and no disk had the first cut.

**Cause.** The checker counted those two votes by the latest list, which that very slot had brought in.

**Fix.** It counts by the list that was in force when the slot was voted on. That is stricter where a change shrinks the set of quorums, and looser where it widens it. The product and the seed are unchanged.
