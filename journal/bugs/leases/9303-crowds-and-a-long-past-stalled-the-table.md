# Crowds and a long past stalled the table

**Found by** a tester, on real processes. 2,500 standbys that waited and gave up stalled a lease service. So did 5,000 attempts a second with random UUIDs, once 262,144 had ended. A bystander lost its lease in both.

**Causes.** For each change of a name the replica asked every waiter when it should ask next, and each answer walked the line past all who had left. An id without a date was compared with every one that had ended.

**Fixes.** No verdict and no stored byte has changed. The old table and the new agreed in both over 300 random logs of 1,500 requests in formats 5 to 7, with their bounds made small.

- The line keeps its present, absent and answered waiters in rows of their own, so that nothing walks it.
- Callers who wait for the same event share one watch. Only the first in line, and the first to have answered a roll call, have times of their own. The watches are in a heap by when they are due.
- Ids without a date are in a set. The sorted lists are cut into runs, since ids from one fast clock made each insertion move up to 2 MB.
- The service lets 1,024 calls to `Acquire` await their first verdict, and the others wait outside. I added that after the run at ten times the size.

**Numbers,** in µs for one round, the range of three runs on one processor of a busy machine. About 15 µs of each request is its JSON.

| | before | after |
|---|---|---|
| `BenchmarkAStandbyGivesUp`: 10 gone, 10 waiting | 54 to 60 | 45 to 49 |
| 2,500 gone, 2,500 waiting | 22,000 to 22,600 | 58 to 62 |
| 25,000 gone, 2,500 waiting | 132,000 to 147,000 | 50 to 54 |
| 25,000 gone, 25,000 waiting | 46,000 to 53,000 | 42 to 96 |
| `BenchmarkAnAttemptAfterMany`: version 4, after 100 | 43 to 51 | 36 to 37 |
| version 4, after 262,144 | 554 to 940 | 35 to 37 |
| version 7, after 262,144 | 32 to 35 | 30 to 31 |
| the same beside a fast clock (one run, and two) | 307 | 35 to 36 |
| version 4, after 2,621,440 (one run) | not run | 24 |

On real processes, all on three processors, the bystander's slowest renewal took 0.1 s beside 2,500 standbys, and 0.2 s beside the random UUIDs.

**Ten times the size.** With 25,000 standbys the three processors were full, and the slowest renewal took 6.8 and 5.9 s. A profile gave `Claim` a tenth of the receiver's time, and HTTP most of the rest.
But 8,000 requests were awaiting their verdicts, and each renewal queued behind them. The bound on arrivals brought that to 2.6 and 3.0 s, which is still more than the promised delivery.

**Cost.** A set of up to 262,144 digests, and four pointers for each waiter. A service takes at most 1,024 new calls for each time that a verdict takes.
Format 6's rules walk the line as they always did.

**Tests.** `TestARequestHasAReplicaLookAtFewOfThoseWhoWait`, `TestAnAttemptWithoutADateIsFoundWithoutASearch`, `TestSortedEndingsActAsOneListAndMoveOnlyARun`, `TestACrowdOfArrivalsHoldsUpNoWaiterAndNoHolder`.
