# A third reading of the changed tests

A model that wrote none of the code read the changes to tests, checkers and known issues since fbe1aec, as in [1090](1090-a-second-reading-of-the-tests.md). It is a reading, and no proof.

## Weaker, and mended

| what | how it was weaker | now |
| --- | --- | --- |
| A `Subscriber` with one address | A known issue had become a condition. The proof in [1121](../decisions/1121-one-address-is-a-condition.md) needs a thief who is there from the first call. A node that is honest at first can name the cores | A known issue again. Its test has such a node, and shows no failure once `learnCores` and `pollRevocations` stop exempting a lone address. A whole cure also needs every node to name the cores, which is not built |
| `TestTheLargestCommandsAreOnTimeOnThinUplinks` | Seed 182 had to be on time. It is now late, at 2,746 ms, and the test allowed 9 late seeds of 30 | It allows 6, as many as fbe1aec had. Today 3 are late, so that seed was only drawn anew. The worst wait rose from 3,064 to 3,303 ms, and its bound of 3,938 stays |
| `TestARegionThatReturnsOverShallowQueuesChangesNoLeader` | `knownbug.Sometimes` excused any pause, in a test with no race | Its six seeds must keep all bounds, and a later one must show the issue |
| The archive's drill | It waited for commits between faults, by a count that its own load does not raise. That was a rest of 2 s | No rest. It passed four runs of four so, on two crowded processors |

## By design

| what | why it holds |
| --- | --- |
| `TestFilesAsPeopleSaveThem` lost its expired file | Such a file must load, to fetch its renewal. Nodes still refuse it, and package `renewal` tests the message |
| `TestTailPrintsAnyKeyAsJSON` lost its key of other bytes than UTF-8 | Clients and cores refuse that key. No release had keys |
| `TestAHungApplicationIsNotSaidToHaveGone` hangs for 30 s, where 4 did | A node gives a connection up after 30 s, so only the application can have ended one at 4 |
| The simulator's scrub | It is the server's, which reads more and past the cache |
| `mayLack` | Narrower: a fault must have cost a disk that very block |
| After an overload, queued bytes leave at the restored rate | A real queue does so. It shortens the fault, so older figures do not compare. The test also passes without it, in 6.3, 14.7 and 50.5 s |
| The known issue of a crowd behind a thin link is gone | Its figures were simulated too. The test has 6 seeds, and the next 28 were on time, within 1,120 ms |

No scenario changed, and no planted defect is gone.

## Tests on a busy machine

The new tests with processes or a browser ran under the race detector, several at once on two crowded processors. A script paused one of their processes after another, for up to 1 or 2 s. Two causes showed.

- **The roll under load never ended.** The test's own reader was slower than its clients, so its receiver was `lagging` for good, and the roll waited for health. The untimed load now waits for readers that are 400 commands behind.
- **A click found no button** on the fleet's page. Clicks now wait for their element.

The timed roll holds a real gap to 200 ms, and so needs an idle machine.
