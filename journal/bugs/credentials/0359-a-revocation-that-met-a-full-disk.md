# A revocation that met a full disk is never saved (K151)

**Found by** an independent tester of access and alerts.

**How it showed.** After room was made, there was still no file, and the warning kept `status --check` failing.

**Cause.** A node saved only when somebody sent it revocations, and nobody sends a receiver what it has.

**Fix.** While the last save has failed, a node tries again every second.

**Test.** `TestARevocationIsSavedOnceTheFolderIsRepaired`.
