# A leftover core stranded a core that started empty

**Found by** an independent tester of this round's fixes. Three cores grew by a fourth, which missed a restore and returned. A founder that then got a new disk never joined the other two.

**Cause.** An empty log takes the list of the latest epoch that it is told, and a list of generation 0 is never told. So it counted by the undone list, in which the restored cores were no majority.

**Fix.** It also joins a later epoch than that list's, if a majority of the list that it began with has it. It would have joined those anyway, had the leftover not been heard first.

**Weighed, and left.** Dropping the list on one core's word would let one leftover of a later epoch strand it instead. And ousted cores must go on telling their list, since the emptied cores of a mistaken format need it.

**Since.** [Entry 542](0542-leftovers-drew-an-empty-core-in.md) has leftovers that are a majority of their own list.

**Test.** `TestAnEmptyCoreIsNotStrandedByTheListOfAnUndoneHistory`.
