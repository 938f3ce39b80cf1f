# A waiter that repeats promptly behind a dead one loses its place

An independent test of the record, by a model, found this wrong answer. It concerns only the order: there are never two holders.

**How it showed.** The line was a dead waiter with a `turn_ms` of 8,000, a job with 40,000, and a later waiter that asked often. The job repeated 1.6 s after the release,
and was to repeat 39.5 s later. The later waiter got the name after 40.3 to 40.9 s, in 3 runs of 3. With a first repeat after 3.2 s, the job got it.
It also showed once unstaged, with turns of 2 s: the eighth of ten waiters was dismissed 1.74 s after its request. No Go waiter was seen to suffer.

**Cause.** `entry.press` notes a repeat only if it was due, which is after a quarter of the turns ahead. An earlier one leaves no trace, so the turn counts from when the name was free.
The waiter loses at most that quarter.

**Why it stays open.** To count from the last request changes how format 6 applies an entry, and there was no time left to test that. No fix was tried.

**Test,** expected to fail: `TestAWaiterWhoRepeatsPromptlyKeepsItsPlace`.
