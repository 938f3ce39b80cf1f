# Retries kept a free name from each other

**Found by** an independent test of the leases, by a model. Format 6's notices brought it, so no release has it.

**How it showed.** A caller repeated `Acquire` with a wait of 2 to 5 s and a fresh id, as the manual says. Nobody got the name after its release, for as long as the test watched.

**Cause.** An attempt with an id stays in line when its wait ends. It had asked since the name was free, so the table kept a whole turn for it, which outlasted its successor's wait.
That one then left the same obstacle. Only a wait shorter than a turn told the table that it had ended.

**Fix.** Every attempt that stays in line tells it, by the same last request. The table's rules are unchanged.

| option | why not |
| --- | --- |
| Send it after any rejection | One that an outage has held up would then race the waiters ahead of it. So it is sent only if the patience ended in a wait |
| A request that only says "I wait no longer" | Exact, but one more rule of the log |

**Limit.** A caller whose context ends before its patience sends nothing more, and must withdraw, as `Claim.ID` says.

**Test.** `TestAttemptsThatWaitAsLongAsATurnKeepNoNameFromTheNext`. On real processes, one to eight such callers got the name 3 to 9 s after its release, in four runs.

**What the fix broke.** A test of it, by a model, ended a wait during an outage, behind a stale place. The last request then passed an earlier waiter, in 5 of 5 runs. I had seen that window and thought it too narrow to matter.
The fix stays, since a name that nobody gets, with no fault, is worse. A last request that can take nothing would end this, but may leave the notices too long for a wait of 2 s. Not tried.
