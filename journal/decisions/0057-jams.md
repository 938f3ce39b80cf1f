# Telling a jammed link from a slow neighbor

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** The random scenarios were small and light, so the simulator said little about heavy load on capped links.
A second family, `Ordeal`, draws up to 120 receivers, streams of up to a third of their lines, and faults that hit whole
regions. At ceb12b9, 14 of its first 400 seeds delivered a block late, by up to 10 s. Nearly all had a region without a
core. Scenarios written for the real lab, with links of 1.8 to 3.6 streams, failed in the same ways.

The traces showed one shape. A long link gets a queue, so blocks are late, so nodes ask again across it, which keeps the
queue. One block was asked for ten times in a second, and crossed six times, while spreading it inside the region took 0.1 s.
[The earlier rules](0054-long-links.md) bounded how many nodes go far, but nothing measured the link.

Figures are simulated unless stated. The variants without a commit were scratch builds.

## The signal

| option | verdict |
| --- | --- |
| A far pull that loses the race against the push doubles a pause (ceb12b9) | Removed in badecc4. Connections take turns on a link, so a lone pull usually wins, and starves the pushes by winning |
| Route delays in statuses | Too slow: a heartbeat for each hop |
| **The least wait of late among neighbors at about one distance, less that of the nearest** | Chosen. It needs no knowledge of regions, and no new message |

The wait that counts is short. A lane's connection gets one turn in each round of the link, so pushes fall behind once a
round takes as long as the lane takes to make a block: 16 ms at peak. The first threshold, 62 ms, missed most jams.

The same measure, when the nearest neighbors show it too, is the node's own queue. Such a node now gives up its children.
With 30% of the receivers at half the stream's downlink, the others' worst wait fell from 6.2 s to 0.9.

## History across a link

32 catch-ups were drawn: with and without cores in the region, 4,000 to 40,000 commands a second, 6 to 40 nodes, 20 to 150 ms.
"Share" is the geometric mean of the time taken over the time allowed, with a miss counted as 2 at most.

| step | share | misses | what showed it |
| --- | --- | --- | --- |
| ceb12b9 | 0.56 | 4 | |
| Fewer pulls into a jam | 0.49 | 2 | |
| A few laggards in each group keep links to the nearest cores | 0.46 | 2 | Refused laggards let those links lapse, and ended on one far core |
| A core has a window for far history, and refuses a block while it travels | 0.44 | 1 | Pulls expired in the queue after 1 s, and the refusal after 0.5 |
| A window of 512 blocks; a small region calls the seeds more often | 0.43 | 0 | |

Two more stalls were plain faults. A group hung at the edge of what its one live neighbor kept, since that counted as a
copy and so nobody asked a core. And a hedge moved a pull from one paused neighbor to the next for 4 s, without ever giving one up.

## History gives way

With four nodes joining behind a link of three streams, the live ones there went 4.1 to 5.3 s late. But a link that loses
packets looks jammed too: at 1%, nearly every block waits a round trip. The worst wait, over 8 and 12 seeds:

| laggards hold back | thin link | 200 ms with 1% loss and 1 MiB blocks |
| --- | --- | --- |
| Never | 2.9 to 4.4 s | 0.8 to 1.9 s |
| Whenever a near neighbor is live | 0.2 to 0.7 | up to 11 in the one seed |
| Only above half of the stream's rate | 0.4 to 1.3, and up to 7 with two links of 1.8 streams | not run |
| **While a near neighbor tells of missing blocks, or the laggard is new** | 0.9 to 1.6 | 0.8 to 2.2 |

It is a real trade-off, and it cost something: ceb12b9 had 0.8 to 1.8 s in the lossy case, where one seed in 12 is now late.

## A region's cores come first

In the real lab, a region with cores that returned over a link of 2.7 or 3.6 streams was 8 to 10 s late in every run. Its cores
fetch one copy, which would do for all, but its receivers took the link from them. Six runs for each of the last three rows, on a busy machine:

| design | worst wait | runs that held |
| --- | --- | --- |
| Receivers hold back from a jam while a near core has no route | 2.5 to 6.2 s | 0 of 4 |
| They keep off the link while a near core keeps pace, after 2 s without news | 0.8 s to endless | 1 |
| And requests to push that the cut held up are refused | 0.3 s to endless | 4 |
| **Both** (dbabf5f) | 0.5 to 3.1 s | 2 |

The third row was the surprise. Each receiver had asked far pushers during the cut, and at the healing all of them answered
with a second's backlog. The last row was chosen since it has no endless case. **It is still a miss**: the cores gain about
half a second each second there, and receivers that wait for them use up their allowance.

## What failed

- **Longer push queues whenever some other child is quick.** It helped a processor shortage a little, and took herd's worst wait to 2,066 ms.
- **Judging waits by the least clock offset over seconds.** It changed nothing in a shortage, and read herd's added delay as a queue.
- **Waiting longer for a jammed pusher.** A node then never left a link that had collapsed: 2.1 s, against 1.0 without the rule.
- **Remembering a jam for four times its length.** A link that had healed was avoided for 8 s. It fades in 1 s.
- **A shorter youth.** A node 20 ms from everybody had gone unfed for 2 s after a start. With a youth of 1 s for all, 35 of 64 lanes of a
  remote region went far. It now lasts 1 s and eight round trips to the nearest core, and 2 s at most.
- **A deadline that included the node's oversleep** moved away at each wake-up, and the node's clock nearly stood still.
- **Calling a shorter silence an outage** (2e06b0d), so that a region keeps off its link sooner. `Chaos` seed 664 then had a
  late block, and 6ef07b3 took it back.

## Where it stands

[Crowds of laggards](0058-crowds-of-laggards.md), [slow relays](0059-slow-relays-and-stale-queues.md) and [thin links](0019-thin-links.md) go on from here.

At 2e55d48, on `Ordeal` seeds 2,001 to 2,500, 7 have a late block (2187, 2257, 2266, 2286, 2335, 2441, 2447). With the gossip of
ceb12b9, 24 do. Of 10,000 `Chaos` seeds 3 are late (3307, 6901, 8009), where 6 were.

In the real lab, three runs each on a machine of 8 threads, with the drain cut to 40 s. The first three files are under
`scenarios`.

| case | worst wait from commit to delivery, ms |
| --- | --- |
| `copies-90`: a region with cores returns over 2.7 streams | 718, **2,306, 2,801** |
| `one-copy-link`: the same over 1.8 streams | **6,791**, 201, 171 |
| `barely-down`: downlinks of 1.1 streams, and relays die | **7,399**, 906, 626 |
| The first over 3.6 streams | 644, 457, 284 |
| The first, where the region has no core | 848, 1,204, 1,969 |
| Another region without a core, behind a thin link | 1,000, 1,130, 1,815 |
| Four receivers join behind a link of 3 streams | 992, 730, 981 |
| Links between regions fall to 5 and 10 Mbit/s | 1,131; two runs left no result, for a cause that was not found. A fourth, on a larger machine: 853 |

In the two rows before the last, three of the six runs had no late pair, but the checker still listed two violations each. The
shortened drain is the likely cause; that was not confirmed.

## The simulator's own rule was wrong

It allowed a catch-up by the downlink alone, where the scenarios' terms take the narrowest link. The returning island of
[the earlier entry](0055-catch-up.md#what-is-still-too-slow) takes 16 to 18 s as before, and is no longer late by the corrected
allowance, not by a fix. `Chaos` caps no link between regions, and `Ordeal` none below the downlinks except for a while. The two
tests with such links keep their old bounds. It also dropped pairs that were late before their receiver failed, and now counts them.
