# Frozen data of formats 5 and 6, and the roll from v0.5.0

**Problem.** The fixtures ended at format 4. Format 5 was covered only by building v0.4.0 for the rolling tests, which
now start from v0.5.0. And the earlier fixtures have no archive, roster, lease, receiver or restore.

| option | |
|---|---|
| Build every release in CI | A build for each, for good, and a clone with history |
| Write old layouts from today's code | It proves only that the code agrees with itself |
| **Let the released programs write once** | Chosen. `freeze.sh` takes 15 s, and each result has about 60 KB |

Each is one `tar.gz`. An archive's names have up to 250 characters, and git keeps no modes of keys. The expected answers are
what the old program printed, so the test knows nothing of the layout. All tests of both take about 5 s.

**What failed.** The first fixture had no `expect` after its restore, so `await` rightly said "unknown". v0.4.0 refuses to
`expect` a core's name, which v0.5.0 needs.

**The roll** checked only submits, deliveries and an archive. It now runs with a retention of 2 s, lease services, named
workers and a dead depot. After each restart, both programs take read indexes, and a lease passes from one depot to another.
While the cores differ, and while the depots do, `await` must say yes. The retention must move while the cores differ, and after `finalize`. The test's own readers have
no names, so a snapshot holds the retention for them. The dead depot has no worker, since that would rightly hold the retention.

At first the way back also began with the cores, and `await` then said "short" for good: a core of v0.5.0 misses the counts
that an upgraded depot no longer sends. So the guide goes back from the depots. A third pass upgrades the depots first, against
the guide, and checks all but `await`.
