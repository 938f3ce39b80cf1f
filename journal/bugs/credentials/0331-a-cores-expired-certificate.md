# A core's expired certificate

K141, found by an independent tester of access. Two cores restarted, and the third had an expired certificate. `Dial` gave up on good credentials with `ErrDenied`.

**Cause.** The client took its own distrust of a core for that core's refusal of the client.

**Fix.** A core of this cluster whose certificate has expired or is revoked counts as out of reach. If all are so, `Dial` waits for as long as its context, and then names the cause.

**Test.** `TestACoresLapsedCertificateDeniesNoClient`.
