# A test of the fixes for workers

A tester who had not written 9200 to 9208 read them, and found three regressions.

| find | cause | now |
|---|---|---|
| One client could crash its standby | A stray that told `reads_format` in one call and not in another was two processes of one id, which an assertion forbids | A process is its name, id, instance and credentials. The assertion spares strays, whose ids are hashes |
| A lone worker that reported half a page, and went on from there on a new connection, was shared | Its call was compared with its report, and so looked like a repeat | It is compared with the page's start |
| Each worker that restarted twice in an outage of the cores left a stray to retire | No node can say `declared` then, and the worker looks in at its standby | A stray is declared only once it is served. One without an id is succeeded as at its own node: after its end, from the same home, with all its keys |

Tests: `TestAStrayIsOneProcessWhetherOrNotItTellsItsFormat`, `TestALoneWorkerThatReportsHalfAPageAndGoesOnKeepsItsYes`, `TestAWorkerThatRestartsInAnOutageOfTheCoresLeavesNoStray`,
`TestAStrayWithoutAnIDIsSucceededOnlyAsAtItsOwnDepot`. `TestAwaitMissesEveryWorkerThatAModelDoes` draws restarts, cuts, removals and full tables.

## A second pass

| find | cause | now |
|---|---|---|
| The last fix above gave a wrong yes for a stray whose first page was a snapshot's chunk | Only commands counted as being served | A chunk counts |
| The same in Go, and in earlier releases too | It reads chunks without its name | It reports as `loading` to the standby that gave it one |
| `status --fleet` said that all was well, while a removed core's worker held up `await` | Only a node's own status showed its workers | It names that worker as a problem |

Tests: `TestAwaitMissesAStrayThatHasOnlyGotAPageOfASnapshot`, `TestAwaitMissesAStrayThatLoadsASnapshot`, `TestStatusNamesTheWorkersOfARemovedCore`.

## The changed tests, as that tester judged them

| test | verdict |
|---|---|
| `TestAwaitWaitsForNoRemovedCore`, reversed | It was wrong. The new one also checks the way out |
| `TestAwaitCountsAWorkerThatAsksForAPageAgainOnce`, marked | It was right. A regression, traded for its twin's wrong yes, and listed |
| `TestAwaitTellsALoneWorkerFromTwoThatLookAlike` | Loosened, for a worker that redials. Its 250 ms are back as the marked `TestALoneWorkerThatDialsForEachCallGetsItsYesAtOnce` |
| `TestALaterProcessUnderAnIDEndsTheEarlier` | It waited in three variants, where one needs to. Now only that one does |
| `TestNamesPastTheLimitStillCount`, and the boards' other tests | The same scenes and assertions |
