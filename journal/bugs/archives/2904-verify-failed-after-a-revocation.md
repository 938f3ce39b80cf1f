# `verify` failed for a minute after a revocation

An independent test of the archive's fixes, by a model, revoked the core that a follower had read from, in a quiet stream.

**Cause.** Since [2653](../credentials/2653-no-later-step-undoes-a-revocation.md) the archive's end then needs another core's signature. A run without commands ends only with the minute.

**Fix.** Whenever the revocations change, a follower judges its end as a reader would. If that fails, it stores the next block as a run of its own. To begin a new session
would also have ended the run, but broken off any snapshot's upload at each revocation.

**Cost.** `verify` still fails for the few seconds until the follower has heard. Without a follower it fails until a writer has run.

**Test.** `TestAFollowerHasAQuietArchiveSignedAnewAfterARevocation`. My first version passed without the fix whenever a minute ended within it, so it now begins with one.
