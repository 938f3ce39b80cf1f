# A refused replacement

**Found by** an independent test of credentials, by a model (H26). `cores replace` refused a request in the wrong name, and the next depot's credentials shut the healthy core out.

**Cause.** The revocation was stored before the request was checked and signed.

**The first fix** stored it last. A test of the operator's tools, by a model, then showed that this was not enough. Three spares were prepared and never started, and the file of a fourth shut all three machines out.

**Fix.** The revocation is only in the spare's own file, and in its renewals. So it takes effect when the spare runs, as the manual says.

**Cost.** Until then the former machine's credentials are good. `tidewater revoke` ends them at once.

**Tests.** `TestARefusedSpareRevokesNothing`, `TestOnlyItsOwnSpareShutsAMachineOut`.

**Left open.** A renewal goes by the folder's file, which is the spare's whether that ever ran or not. Only the cores know, and `issue` calls none. `TestARenewalAfterAnUnusedSpareFitsTheRunningCore` is marked.
