# A stopped standby keeps a reader from its slow node

**Found by** a tester of the fix for K132, which caused it.

**How it showed.** `tail` had a healthy receiver over a round trip of 1.5 s, and a second address where nothing listened. It got nothing in 45 s.

**Cause.** The refused connection counted as an answer, which shows that this end's line is quick. So patience stayed at 1 s, and the healthy node was given up in every round.

**Fix.** Only a node's own word resets it. It doubles after a round in which some node was silent and none answered.

**Test.** `TestAStoppedStandbyDoesNotKeepAReaderFromASlowNode`.
