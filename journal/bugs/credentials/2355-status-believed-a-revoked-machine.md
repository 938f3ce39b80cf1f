# Status believed a revoked machine

**Found by** an independent test of revocations, by a model. With a removed and revoked core's address in `--cores`, status showed that machine's log, and said that all was well.

**Cause.** It did not ask for revocations, since to do so first had taken it past its 2 s.

**Fix.** It asks each node for them beside its status. Afterwards it drops the answers of revoked machines, and the nodes that only those have named.

**Test.** `TestStatusShowsNoRevokedMachineAsACore`.

At first a call that the revocation had cut showed as a closed connection, as an independent test by a model found. It now shows as revoked.
