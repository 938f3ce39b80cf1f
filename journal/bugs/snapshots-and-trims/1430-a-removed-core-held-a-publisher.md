# A removed core held a publisher for ever

**Problem.** Seed 642 of the agreement simulator, without retentions, did not settle: one publisher's call never
returned. Its core had asked five others to hold the snapshot, and needed three. One agreed and three failed. The fifth
had the bytes, and waited to have acted on as many motions as the asker. It was refilling an empty disk, and was removed
before it got there. Nobody sends to a removed core, so it neither caught up nor learned of its removal, and the asker
waited for its answer. The bug was the server's, and showed because the simulator runs that code (entry 1360).

| Option | Verdict |
| --- | --- |
| The asker limits the whole call | A fetch of gigabytes may rightly take any time. Not built |
| The asker stops once no majority is possible | Ends this run's wait, but not one in which the silent core would make the majority. Not built |
| The asker hangs up on a core that leaves the list | Misses a member that answers calls but stores no blocks. Not built |
| **The core that is asked waits 8 s for motions, as long as for a verdict** | Chosen |

The time counts from the end of the fetch, which has its own limit on silence. A refusal never counts toward a
majority, so safety does not rest on the limit. The same call now fails after 8 s, and names the core that is behind.

**Cost.** A publication that needs a core which stays behind for more than 8 s fails, where it used to wait.
