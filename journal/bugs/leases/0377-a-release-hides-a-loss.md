# A deferred release hides a loss (K115, by another way)

**Found by** a tester of the fix for K115.

**How it showed.** `Hold`'s work had `defer Release(ctx, l)`. Its process was stopped past the lease's end, another got the name, and `Hold` returned nil.

**Cause.** Any call of `Release` with the work's context counted as the end of the lease, also one that came after the loss.

The tester also saw one in five of such releases fail with `ErrUnknown` in a healthy cluster: the release itself ended the work's context before its verdict came.

**Fix.** Only a release that succeeds counts, and it waits for its verdict for 2 s beyond the end of the work's context. The first try only ruled out releases that were refused or found the lease ended.
The tester's script still failed, since the loss cancelled that release and left it unknown.

**Tests.** `TestAReleaseAfterALossDoesNotHideIt`, `TestWorkGetsTheVerdictOnItsOwnRelease`.
