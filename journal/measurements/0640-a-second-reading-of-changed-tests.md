# A second reading of changed tests

A developer who wrote none of them compared the tests, simulators, scenarios and CI between 61465d0 and 8c5c00e. Later commits were not read.

| what | as strict as before? |
| --- | --- |
| [What was put back](0420-what-had-become-weaker.md) | Yes, by reading |
| The leaving relay's test | It allows one piece for each other move, which f31d17d did not, and nothing else. Left |
| `wantTrimmed` | Now waits out one refusal only, and none from a core that has called itself ready |
| `TestTheAPIsTellAStallAndThenGiveUp` | Now asks again only after the client's own timeout |
| The simulator's rule for checkpoints | It had come to let any refill drop its copies. Now the lenders must have a retention or be removed, and cores with a retention are checked too |
| The simulator's verdicts | It took `Superseded`, which none of its clients can earn. That now fails |
| The simulator's operator | Now acts only if the disks and links show that the core must wait |
| The simulator's two gaps | Closed by `-retentions none` and `measured`. Its cores still tell no floor of the snapshots |
| `TestAnEarlierReleasesRepairOfABlocksHeaderLasts` | Asks less than its marked form: all blocks, but [not the votes](../bugs/restores/0501-a-bad-sector-from-before-the-upgrade.md). Left |
| All other changed tests | Yes, or stricter. No test, seed or step of CI is gone |
| Tests that the README and the docs name | All exist |
