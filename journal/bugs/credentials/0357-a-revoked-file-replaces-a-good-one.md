# A node swaps its good certificate for a revoked one (K150)

**Found by** an independent tester of access and alerts.

**How it showed.** The cores' former files came back after a renewal and `revoke --keep-latest`. They signed with revoked keys, so commits went on and nothing was delivered.

**Cause.** `Reload` did not check the new file against the revocations in force.

**Fix.** It does, and keeps the old certificate with a warning, as for any bad file.

**Test.** `TestARevokedFileDoesNotReplaceAGoodOne`.
