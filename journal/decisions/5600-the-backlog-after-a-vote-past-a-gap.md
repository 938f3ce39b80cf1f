# The backlog after a vote past a gap

**Problem.** In `cores-come-back.yaml` commits paused for only 0.5 s, but the p99 was 1.4 to 5.2 s against a target of 600 ms
([4404](../measurements/4404-cores-that-come-back-measured.md)). The guess was that the late cores' blocks crowd the link.

**How it was traced.** Seven real cores, receivers and clients ran in one process in virtual time, on the lab's shaped links. No machine's load shows in that.
With the scenario's 40,000 dispatch commands a second, commits waited up to 1.16 s, and for over 600 ms during 3.7 s. Random commands of the same size
on the wire showed nothing: 0.63 s at most. That was the first hint, since the cores' limits count plain bytes, and these commands compress to a quarter.

**The guess was wrong at first, and right later.** While commits crawled, the link carried 250 of its 300 Mbit/s, and had no queue.

1. Nothing is pushed to a late core. So when it passes its gap, it lacks all that the others have open, about 8 MB, and more was made until they heard of that.
2. It asked only for batches that a proposal named, and for 4 MiB at a time. That is 1 MB on the wire.
3. Each portion after the first counted as newly missed, and so waited for a push that was never sent. A portion took 170 ms: 24 MB/s, against a stream of 40.
4. Meanwhile the cursor found the link empty, and doubled its window to 20 MB. It aimed for a queue of 30 ms, as if commits still waited for its blocks.
   That starved the west's receivers, and lengthened commits.
5. A core kept 250 ms of its clients' commands open, at a rate that the pause had lowered. With commits of 200 ms, that left little to work off a backlog.

## What each change gains

Commands of 10 KB that compress to a quarter, 4,000 a second. One run each. The last columns are the seconds' worth of commands that took over 600 ms. The scenario allows 0.7.

| change | longest commit, ms | to their commit | to a receiver in the west |
|---|---|---|---|
| None | 1,582 | 2.50 | 2.74 |
| O: keep open 250 ms *beyond* two round trips | 1,503 | 2.82 | 2.85 |
| A: the cursor aims for its usual queue once the core votes | 836 | 1.27 | 1.90 |
| A and O | 1,066 | 1.61 | 2.10 |
| P and O. P: pull all open batches at once, before they are proposed | 557 | 0 | 1.16 |
| P and A | 559 | 0 | 0.75 |
| P, A and O | 535 | 0 | 0.54 |
| The same, and the cursor idles for the first 0.5 s (kept) | 538 | 0 | 0.41 |

The first four rows had an absence of 6 s, and the rest one of 4 s. The third and fourth also had the reset that is described below. P is the cure. O gains nothing without it, and its gain with it is within what single runs differ by.

**What it costs.** After an absence of 10 s the cores were level 7.75 s after their return, and 6.75 s without the idling. The arithmetic says 7.3 s: 9.4 s of a stream of
85 Mbit/s were left when the others failed, and two live copies leave 126 Mbit/s. The link stayed 95% full. Without the idling, 0.67 s of deliveries took over 600 ms.

**Tried and dropped.** Setting the window back once, when the core begins to vote. The blocks that were still on their way reported the old flight, and it was back at 5 MB at once.

**Safety.** No rule of voting changes. A core only asks for more batches, and sooner: 32 MiB at most.

## On real processes

The whole scenario on an otherwise idle machine with 32 AMD EPYC threads, logs in memory, cbfc9045 and 5fa72d3f in turn. Times are in ms. No run broke a promise.

| | v0.5.0 | 5fa72d3f | target |
|---|---|---|---|
| p99 from submit to delivery | 29,622; 27,394; 25,035 | 340; 422; 401 | 600, met |
| Longest commit gap | 19,652; 19,210; 19,123 | 464; 478; 487 | 1,000, met |
| Longest from submit to delivery | 30,328; 28,826; 27,371 | 715; 820; 848 | |
| A core's peak memory, MiB | 463; 467; 469 | 803; 726; 787 | 1,024, met |

The variants ran only at a tenth of the rates, with six receivers, on processors for which work waited 89 to 92% of the time. One run each, and no promise was broken.
So their delays say little, and their memory says nothing of the full rate.

| variant | longest gap | p99 | a core's memory, MiB |
|---|---|---|---|
| An absence of 5 minutes | 666 | 848, **missed** | 288 |
| One core is away for 40 s, which is long enough to be set aside | 1,389, **missed** | 1,327, **missed** | 244 |

In virtual time, at half the rates and after 22 s, the second had a gap of 209 to 238 ms, and no commit took over 318 ms.

**Not traced.** At 12,000 commands a second on saturated processors, with 77c17c32, some clients of the second variant waited 10 s to get into a batch. A core that is
cut off for an instant starts its clients' window over at 32 KiB, and grows it slowly while commits meet a queue. That would explain it.
