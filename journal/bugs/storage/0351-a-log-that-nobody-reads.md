# A log that nobody reads (K144, K153)

**Found by** an independent tester who tried the faults of other systems.

**How it showed.** With a hung log collector, cores stopped committing, a revoked client kept its connection, and SIGTERM did not end the process. Once the collectors had
exited, the next line in the log killed every core with SIGPIPE.

**Cause.** Only the agreement's goroutine had a queue before the log. All other code wrote to it directly, in places under a mutex that agreement needs, or between
noting a revocation and acting on it. Go ends a program at EPIPE on standard error unless it ignores the signal.

**Fix.** One queue of 1,024 lines, `internal/logqueue`, stands before every node's logger, an embedded receiver's too, and replaces the agreement's own. It drops what does not fit,
and says how many lines once the log moves again. A node that stops waits for its last lines, but not longer than a second for one. `core` and `receiver` ignore SIGPIPE, and exit 2 s after a
fatal error even if its message cannot be written.

**Cost.** Lines that are still queued when a process is killed are lost.

**Tests.** `TestNoNodeDependsOnTheReaderOfItsLog`, `TestAStalledLogHoldsNobodyUpAndOwnsToItsGap`.
