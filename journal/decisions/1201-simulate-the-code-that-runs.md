# Simulate the code that runs

**Problem.** The simulator had its own scrub and its own keeper of snapshots. They had drifted: its scrub missed damage (entry 1200), and its publishers were acknowledged without the server's second count. It never spoiled a snapshot, and no removal waited for one.

| Option | Verdict |
| --- | --- |
| Run the server's keeper under `synctest` | Goroutines take turns in no fixed order, so a seed would not replay |
| One machine for all, with the streams of bytes as messages | Transfers of gigabytes would need flow control of our own, which HTTP gives. Not built |
| **Every decision in types without I/O, and two thin drivers** | Chosen: `Inventory`, `Publication`, `Place` and `Floor` in `snapshot`, and `repair.Scrub` |

Statements that 200 seeds cover:

| Code | Before | After |
| --- | --- | --- |
| The decisions about snapshots | 33, all in `Shelf` | 159 of 183 |
| The scrub | none | 29 of 32 |
| Trims: the plan, its follower, the trim point | 142 of 152 | 141 of 152 |
| Changes of the cores, in `paxos` | 177 of 184 | 180 of 184 |
| All of package `snapshot` | 4% | 19% |

The rest of `snapshot` is HTTP, uploads, the choice of a peer to fetch from, the texts of the status, and the goroutines. Tests of real cores cover those, and all of package `core`. The simulator still has its own loop around `paxos`, and its own few lines to answer a publisher's steps.

**Assertions.** `assert.That` is inlined, and each use is a comparison or two. Its cost was not timed.
Two first drafts could be failed by a peer. One was dropped: a status that calls slots chosen under no ballot would have tripped it. For the other, a block or a checkpoint that takes slots back is now an error in the sequencer. Before, it moved the applied slot backwards.
