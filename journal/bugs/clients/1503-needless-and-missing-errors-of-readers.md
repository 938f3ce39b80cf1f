# Four wrong answers of `tail`, proofs and `Locate` (W34)

**Found by** independent tests of clients and receivers, by models. The last was only their lead, and is staged by its test.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `tail --from-snapshot --until` wrote a later state | Nothing compared the two | It turns down a snapshot unless its proof has an earlier time, and goes on by the one before or the log | `TestTailTakesNoSnapshotFromAfterItsSpan` |
| `tail --since` said to undo after a harmless restore | It read updates, which end when lease time falls | It reads them without that rule | `TestTailOfASpanReadsOnAcrossARestoreThatLostNoCommand` |
| A proof with one changed character said to undo everything | A proof has no checksum, so another trail passed for another history | If the epoch passes and the block's extent and time agree, or all of its trail but six bits, the answer is `ErrBadProof`. The first rule alone missed the character that holds bits of both | `TestAChangedProofNeverSaysToUndo` |
| `Locate` gave a `LostError` for a time well before a lost block | The bisection took a lost block for an early one | It looks at the block after the hole, and fails only if the answer may lie in it | `TestLocateFailsOnlyIfTheFirstCommandMayBeLost` |

A checksum in the proof would be plainer. But v0.4.0's nodes refuse any other form, so positions would not survive a
rolling upgrade, or its rollback. Blocks of format 4 and before still get the `EpochError`, since old copies could give them
other commands under one epoch.

A test of these fixes, by another model, found that `tail` now refused a snapshot without a proof, such as one published at
the trim point. It asks `Locate` about those: `TestTailTakesAnEarlierSnapshotThatHasNoProof`. It also found a **cost**: a Go reader of
v0.4.0 with a changed proof does not know the new refusal, so it logs it and keeps trying.
