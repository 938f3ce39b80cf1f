# What a revoked core may sign

An independent test of security, by a model, ran a removed core's file on another machine, archived that log, and put it in
place of the true archive. `verify` and `export` took it, with credentials that had the revocation (S5).

**Cause.** Nothing compared signers with revocations, since a removal revokes and sound archives would have failed.

**Fix.** A reader with credentials goes back from the end of the history until it finds a run whose signer was not revoked at its
time. If it meets a command first, it refuses. `restore` asks instead, as that may be the last copy. The commands also learn
the revocations of the authority's folder, `restore` those of the archive, and `verify --cores` those of the cluster.

A spare's revocation, and that of `revoke --keep-latest`, bear a date from long before they take effect. The first version took
that date too, and refused sound archives ([2208](../archives/2208-what-a-test-of-these-fixes-found.md)). Now only a revocation that
tells when it was made counts here. It does so by ending on a whole millisecond, since no field can be added. If the admin machine's
clock is behind, a sound archive may still be refused until its writer next runs.

**What stays open.** A block's time is the signer's word, so a forger can set a clock back. Offline, nothing tells that from an
archive which the core signed before its removal, and which then ended: the revocation is the same in both cases. A fix needs a
cryptographic hash over the log, which the authority signs into each revocation of a core. That changes the hot path, and
revocations, which no format may change. A second reading, by a model, names a writer's countersignature as a fix left to try.
Test, expected to fail: `TestAnArchiveThatARevokedCoreHasDatedBackIsRefused`.

An independent test by a model also found that a later revocation without a date takes the place of one with a date. So
`cores replace` after `revoke` lets a forgery pass again. That stays open too.

**Cost.** One more run is read when an archive is opened with credentials that have any revocation.

**Test.** `TestAnArchiveThatACoreSignedAfterItsRevocationIsRefused`.
