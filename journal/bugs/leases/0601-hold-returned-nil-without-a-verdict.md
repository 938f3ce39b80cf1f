# `Hold` returned nil without a verdict (K115, by a third way)

**Found by** an independent tester of clients.

**How it showed.** A holder's receiver paused for some seconds. An operator released the lease, another holder got it, and the first `Hold` returned nil.

**Cause.** Only the verdict on `Hold`'s own release can show a loss that the replica has yet to see. A verdict that took over 2 s, a refusal and an unknown outcome all counted as "no loss".

**Fix.** Nil takes a verdict. `Hold` waits for one as long as for a renewal, and otherwise returns `ErrEnded`, which its documentation already used for "may have been lost".
While its replica writes a snapshot, a renewal at the stand-in serves instead. A second release would not do, since it cannot tell the first from somebody else's.

**Cost.** A `Hold` whose work ends in an outage waits up to `SafeFor(ttl)`, and may then report a loss that was none.

**Tests.** `TestHoldReturnsNilOnlyIfItsReleaseIsGranted`, `TestHoldEndsWellDuringASlowSnapshot`.
