# The first block after a trim

K39, found by [reading the gossip](../../decisions/0107-doubting-the-new-gossip.md). **Already mended.**

A core that has trimmed the blocks before one signs it with no skips, so a lane whose cursor stood before it could not step over it. Since [entry 140](../../decisions/0140-a-trim-at-the-head.md) no cursor stands before the first block that is not whole, and the lane needs no better copy.

Test: `TestABlockThatWasCutAfterATrimServesALaneFromBeforeIt`. Without that rule its reader stops after block 10 of 40.
