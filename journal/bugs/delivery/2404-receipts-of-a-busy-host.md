# A busy receiver got nearly all pieces on one connection (D12)

**Found by** a model, in a simulated fleet ([1350](../../decisions/1350-nat-liars-and-a-short-host.md)).

A busy host sent no Receipts, to save time. So all its strands seemed full, and the first to get one was dealt 92 pieces of 100.

It now sends one for each 768 KiB of a strand, however busy it is. That costs at most one small message for three of the largest pieces.
Test: `TestAHostThatIsBusyButForAMomentGetsPiecesOnSeveralStrands`.
