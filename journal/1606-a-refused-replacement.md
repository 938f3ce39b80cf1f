# A refused replacement

**Found by** an independent test of credentials, by a model (H26). `cores replace` refused a request in the wrong name, and the next depot's credentials shut the healthy core out.

**Cause.** The revocation was stored before the request was checked and signed.

**Fix.** The folder's revocations are written last. Whatever fails before that has revoked nothing. If that write fails, the spare's own file has the revocation, and the command reports the error.

**Test.** `TestARefusedSpareRevokesNothing`.
