# Three testers of v0.6.0, and two of the fixes

All were models that had not written the code. They used unchanged programs, as processes, on two to four busy processors each. So none of this says much about time.

## Of v0.6.0

| part | new bugs | what held |
| --- | --- | --- |
| The cores, and the record | 3: one bit strands six cores; a parked file has one checksum; `verify` skips those files | 991,000 acknowledgments and 78,000 current reads in nine runs, at up to 2,400 commands a second. Nine new rules each caught a spoiled record |
| Clients | 5: leases take a session's numbers, a loss; saved files are misread; an empty page passes for idle; `await` cannot tell after a blackout; two examples commit other bytes | 206,673 commands under 134 faults, and over 6,800 checks of positions across about 85 restores, blackouts and copies |
| The operator's tools | 8, two of them losses: a trim that was called off comes back, and a retention passes a worker after a restore | About 15,000 commands through 150 restores, 140 backups and 100 changes of the cores |

The record has no copied machines, first tables of leases, cloned archives or upgrades, and has not run at the peak. Its additions are not in the project's audit.

## Of the fixes

They found six regressions. A stray could crash its node, a file of CR passed as one command, and forgotten connections held commits for 17 s: those are mended, or their change is out. A hub that had only heard of a forwarder
stopped carrying, which is now an upgrade step. A lone worker without an `instance` can be `shared`, and is a known issue. A stray that loads a snapshot was never declared, which is mended.

Rolls from v0.6.0 and back kept all of 89,970 and 66,100 commands, with pauses of up to 0.75 s. With old and new replicas side by side, 830 holds of a lease never overlapped.

Nobody but their authors has run: the fixes of gaps under load, the votes for a damaged block, the comparison of tables in `publish`, the first format, the idle page, a stray's snapshot, and the links and memory of clients.

## Whole runs of CI

| commit | verdict |
| --- | --- |
| a33cf34b | Seed 324 of the tiny bounds failed, for an older bug (entry 9110). Stopped there |
| 36372e9f | A test hung in virtual time (entry 9017). The machine was then put to other use, at a load of 200, and `TestRequestsAtAndOverTheLimits` and `TestAFrozenDepotKeepsItsWorkersAndLeases` missed deadlines under the race detector. The second then passed 12 of 12. The load is the likely cause, and was not proved to be |
| f1ab2af3 | Passed, in 1,429 s |

## Speed

storm.yaml ran in turn, three times each, on a machine of 32 processors with the logs in memory. Its host withheld so much time that the runs show neither a gain nor a cost.

| commit | p99, ms | longest commit gap, ms | stolen | processor seconds |
| --- | --- | --- | --- | --- |
| daa1a262 | 44,040, 8,061, 7,045 | 977, 271, 550 | 43%, 18%, 20% | 1,932, 1,801, 1,789 |
| 4995df7b | 1,597, 2,474, 4,080 | 135, 152, 134 | 8%, 15%, 22% | 1,972, 1,892, 1,882 |

The first run of daa1a262 had late deliveries. The others broke no promise, since their waits came before the commit.
