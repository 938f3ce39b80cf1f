# A budget for Finds

K53, found by [reading the gossip](0428-a-hostile-neighbor.md). A node looked up every Find that a neighbor sent, and a receiver walks all its pieces for each.

Each neighbor may now have 64 looked up at once, and 640 a second. That is what a core took before from one round of searches in each 100 ms. The rest go unanswered, and an honest reader asks again.

Test: `TestRepeatsOfAFindAreNotEachLookedUp`, which has lost its mark.
