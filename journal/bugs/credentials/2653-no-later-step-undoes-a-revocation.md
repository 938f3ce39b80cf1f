# No later step undoes a revocation

An independent test of the archive's fixes, by a model, found that `revoke` and then `cores replace` let a forged archive pass
`verify` again. A second `revoke`, a repeated `cores remove` and `--keep-latest` could move or erase the date too.

**Cause.** A reader went by a name's latest revocation, the only one that files, nodes and the log keep.

**Fix.** The authority also signs an ending, which is a revocation under a name of its own, such as `core-1/revoked`. Nothing
replaces it but one that says more. To keep several revocations of one name would have changed the digests, the facts and the
files, and v0.4.0 would have dropped all but one. It passes an ending on like any other name.

**Part of S5 went with it.** A thief has a key before it is revoked, so that date proves nothing. After `revoke`, a core's
signature now vouches for no end of an archive, whatever its time. After a removal it counts up to that date, as before.

**Cost.** After `revoke`, a sound archive whose end only that core has signed fails with credentials, until its writer has run.
An undone history with such an end must be read without credentials, and `restore` asks. A node of v0.4.0 counts endings among its
revoked names.

**What stays open of S5,** in `TestAnArchiveThatARevokedCoreHasDatedBackIsRefused`. These ideas were weighed, and not built:

| idea | why it does not end the bug |
| --- | --- |
| The revocation carries the log's position | A header has no hash of the blocks before it, so the forger replaces commands below that position |
| No removed core vouches for an end either | The forger keeps the true end, and alters an earlier run. And each removal would fail sound archives |
| The writer countersigns | Runs of v0.4.0 have no such signature and must open, so the forger writes that form. It could protect a cluster that never ran v0.4.0, if its authority said so |

A run of v0.4.0 rests on one key alone, so no reader can tell it from another by the same key.

**Tests.** `TestNoLaterStepVouchesForWhatARevokedCoreHasSigned`, `TestARemovalKeepsItsDateAndLeavesNoPlaceForASpare`, and with the
real v0.4.0 `TestASpareAndARevocationBesideCoresOfTheLastRelease`.
