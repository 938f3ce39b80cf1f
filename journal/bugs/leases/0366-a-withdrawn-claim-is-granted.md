# A withdrawn claim is granted

**Found by** an independent tester of clients and connectors, in code that was never released.

**How it showed.** `Withdraw` was acknowledged. The call that waited under that id saw that it had no place, asked again, and later got an hour's lease.

**Cause.** A waiter could not tell a withdrawal from a missed turn, and the table kept no trace of one. So an attempt that was committed after its withdrawal was granted too.

**Fix.** The table keeps a digest of the last 4,096 withdrawals, and rejects those attempts with `ErrEnded`. Telling only the waiting call would have left the late attempt.

`TestLinesAndTokensSurviveSnapshots` used ids again after their withdrawal, which the manual never allowed. Its callers now take a new one; its seed, length and assertions are the same.

**Cost.** Up to 86 KB in a table's snapshot. An attempt that is held up for more than 4,096 withdrawals is still granted, and then expires.

**Test.** `TestAWithdrawnClaimIsNeverGranted`, `TestWithdrawalsAreBoundedAndOutlastASnapshot`.
