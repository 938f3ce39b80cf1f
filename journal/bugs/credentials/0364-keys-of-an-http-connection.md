# An HTTP connection never gets new keys (K52)

**Found by** a reader of the promises. Nobody has sent 390 GB to show it.

**Cause.** Go's TLS starts no key update. The framed protocols make a new session inside the old one, which HTTP has no place for. A subscriber at peak passes the safe limit of AES-GCM in under three hours.

**Fix.** Any connection whose keys have carried 256 GiB is closed.

**Cost.** A subscriber over the network connects again about every two hours at peak.

**Test.** `TestAConnectionThatCannotRenewItsKeysEndsBeforeTheyAreUnsafe`, which sets the count.
