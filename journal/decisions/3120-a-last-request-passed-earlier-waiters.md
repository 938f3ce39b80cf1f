# A fix of the lease order after an outage that was not taken

The bug is that of entry [3004](../bugs/leases/3004-retries-kept-a-free-name-from-each-other.md): a request without a turn passes the line by time alone, and an outage supplies the time.

**Tried.** In format 5 a long wait sent no last request. In format 6 that request had a member of its own, and passed only those who had ended their
wait, or had been silent under notice for three quarters of their turn. On real processes the later waiter then won 0 of 5 names, in place of 5 of 5.

| other options, only reasoned | why not |
| --- | --- |
| A last request that takes nothing | The second in line has a notice of 2.25 s, so waits of 2 s would starve |
| Pass anybody under notice | A notice may have begun a moment ago, as the outage ended |
| Pass only those long under notice | Callers who retry side by side would keep ending each other's notices |

**What an independent test of it found,** by a model:

- Beside a caller who hangs up after 3 s and retries with fresh ids, a sound caller with waits of 4 s got 0 of 12 names in 90 s. Without the fix it got all.
- On a grid of 50 such pairs, 32 starved with the fix and 23 without. So [that open bug](4250-a-free-name-goes-to-the-first-waiter.md) harms sound callers too. Waits of 7 s never starved.
- After two slow verdicts, a wait of 2.5 s still passed earlier waiters, in 4 runs of 6.

**Decision.** The tester advised taking it, since it ends most of a wrong answer. It was left out: the old bug costs one waiter one turn, after an outage, and the
new one keeps a name from everybody without end and without a fault. It also changes format 6's rules a third time.
