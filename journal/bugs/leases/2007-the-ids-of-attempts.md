# The ids of attempts to get a lease (W32)

**Found by** an independent test of the clients, by a model.

**How it showed.** An `Acquire` waited in a hung receiver, was withdrawn, and took the name after 4,200 other
withdrawals. And an `Acquire` with the id of another holder's attempt was answered with that holder's lease and token.

**Cause.** The table remembers 4,096 withdrawals, and takes any request with the holder's id for a repeat.

**Fix.** Both rules are replicated state, on which old and new replicas must agree. So the verdicts stay, and
`Client.obtain`, through which every grant reaches its caller, checks them. The table keeps displaced withdrawals in a
second list, for a day of lease time and up to 262,144. A grant to one of those is withdrawn again, and the call fails.
A grant that names another holder is `ErrInvalid`. v0.4.0 ignores the second list in a snapshot.

**Test.** `TestAWithdrawnClaimFailsAfterManyOtherWithdrawals` and `TestAClaimWithAnotherHoldersIDGetsNoLease`.

**Limit.** Callers choose ids, and those have no order. To refuse each for ever, every replica would have to keep each
for ever. A new format would spare the brief grant, but protect nobody until it was finalized.

**Cost.** 44 bytes in a snapshot for each displaced withdrawal, 11 MiB at most. Such a snapshot differs from that of
v0.4.0 at the same index, which a replica logs. A request with another's id can still lengthen that lease.

**What failed.** The first version checked only after the verdict. A test by a model showed that a refused call had then
changed a lease. A claim now looks at its replica's table first, so only a replica that lags gets that far. That
remainder is open, with `TestAWithdrawalIsNeverForgotten`.
