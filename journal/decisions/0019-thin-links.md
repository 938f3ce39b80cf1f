# Thin and lossy links between cores

*Parts of this design were replaced after 265f100: see [90](0090-one-price-for-each-link.md) and [91](0091-a-cursor-for-late-cores.md).*

## Problem

Each core took its own copy of every batch, so the busiest link between regions carried 1.8 streams. With less room, commits
did not slow down but collapsed ([17](0017-slow-lines.md)). On real machines one region's lossy line also cost six changes of
leader ([78](../measurements/0078-many-machines.md)).

The simulator got links of limited rate (`RunThin`), where a case takes a second. It showed three loops:

1. A late batch is pulled, the answer joins the queue that made it late, and more batches are late.
2. A core that turns to blocks is still sent every batch, and so is its neighbor, which fetches the same blocks.
3. A leader with queues to two slow cores takes its own line for full, and steps down.

## Options

| option | result |
| --- | --- |
| Always one copy for each region | Not built. A neighbor's copy is what hides a lost packet ([10](0010-payloads-to-the-cores.md)) |
| The sender watches its queues | Not built. The sockets to one region hide 6 MB, a second of a 45 Mbit/s link |
| **The receiver measures how late batches come, and says what it wants** | Chosen: its own copy, a shared one, or none |

A status has no room for a new field that earlier releases would accept. The wish travels in the sender's round trip to
itself, which they leave at 0 and pass on unread.

## Numbers

Simulated, one seed, from 4 to 10 s after the links narrow: the share of the load that is committed, and changes of leader.

| limit, in streams | ceb12b9 | 1160f73 | without holding clients back |
| --- | --- | --- | --- |
| Every link 1.2 | 0.28, 7 | 1.00, 0 | 1.00, 0 |
| 0.8 | 0.14, 9 | 0.98, 0 | 0.98, 0 |
| 0.6 | 0.10, 13 | 0.91, 1 | 0.89, 0 |
| 0.4 | 0.07, 18 | 0.84, 1 | 0.72, 0 |
| 0.2 | 0.03, 23 | 0.19, 1 | 0.07, 2 |
| The middle cores' uplinks 0.5 | 0.06, 21 | 0.55, 0 | 0.25, 0 |

The last column is from a scratch build on the way. Two more seeds gave 0.47 and 0.51 at 0.4. With 0.9 streams into the west,
its cores used to apply 0.30 of the stream, and now keep up.

In the lab, with 6 receivers, one run each, at builds shortly before 1160f73. The p99 is from submit to delivery, in ms.

| case | ceb12b9 | after |
| --- | --- | --- |
| 4,000/s, every link 45 Mbit/s (1.4 streams) | 6,600 unanswered, 8 changes | p99 381, none |
| The same at 25 | 45,506 of 72,122 unanswered | All committed, but the east 8 s behind |
| 10,000/s, 1.3 streams into the west with 1% loss | p99 15,729, 3 changes | 190, none |
| The western cores' lines at 0.6 streams, 1% loss | 451, 1 change | 360, none |
| The middle cores' lines at 0.7 in and 1.2 out | 1,327, 3 changes | **1,868 and 1,647**, 1 change |

`thin-links.yaml` has cases like the first, third and fourth. At ccb745b it had a p99 of 228, a longest gap of 30 and no change
of leader, in one run.

## Wrong guesses

- **That holding clients back only helps.** It slowed everything to the pace of a sick leader, which then never lagged and
  stayed: a p99 of 6.8 s in the last row. A core whose long links all have queues now calls itself unfit. That row is still
  worse than before, in its first two seconds.
- **That a pull's answer measures the link.** What comes may be the push after all, and a link that pulls always beat was never
  measured. The round trip stays in the sample, and late duplicates count.
- **That statuses pass the queue.** With a majority in one region there are 1,000 slots a second. Statuses took about 18 Mbit/s
  and queued with the small batches, so no batch seemed late. A growing round trip now counts too (2322460).
- **That 500 ms of silence means a lost request for blocks.** Each repeat left up to 2 MB of duplicates in the queue.
- **That a follower which loses ground has a slow guide.** More often the link is at fault, and going alone halves what both
  get. The try is now 32 blocks.
- **That the least round trip is the one to judge by.** A step to a long, lossy route passed for a full link, and the p99 of
  `shifting-links.yaml` went from 338 to 471. It is 336 with two of the latest round trips as the bar (eee8ce5).
- **That a core which turns to blocks can always do without batches.** Over 300 ms with 1% loss it turns to them at every stall.
  The p99 of commits through a takeover was 2.0 to 2.3 s against 1.4 to 1.7 before, and is now 1.5 (ccb745b).
- Handing over at once when choked, and calling a core choked when half its links queue, gave up to five changes of leader
  where there had been at most two. Spreading blocks to the emptiest connection changed nothing that could be seen.

## A region that returns

`one-copy-link.yaml` and `copies-90.yaml` broke promise 3 in 7 of 12 runs at 3be9981, by up to 8.6 s. One copy at the link's rate
would have caught up in 2 to 3 s. A traced build counted the bytes on the link every 250 ms, by kind.

| where the link went | how much | now |
| --- | --- | --- |
| Closed connections still retransmitted what the cut had held, a second or two after the healing | 0.5 to 2 s of the link | Stuck ones are reset. The lab's shaper had to learn a linger of 0 |
| Requests for 17 MB that could not be taken back, from two or three cores for the same blocks | Half of it, for 5 s | A window of what came in two round trips and P/16. The lower core keeps the task |
| Requests counted bytes, so answers overlapped where blocks varied | Simulated, all that there was to spare | The count of blocks travels in the low bits |
| A follower missed the end of a short answer, and never asked its guide again | 8 blocks in 2 s, for good | Fixed, and failures are forgotten when nothing is under way |
| A full link delivers statuses in bursts, so it passed for a broken one. Sharing cores then got a copy each, and transfers started over | 3 copies for 2 s | Neither depends on the moment's verdict any more |
| Three copies of the live stream, and three of each pull, until the link was judged full | 0.5 s | A region shares from its return until it is fit |
| Receivers went across whenever their cores lagged, also with no outage, such as at the start | Half of it, for 4 s and more | They wait while the cores move and the link is jammed. The cores keep their routes for P/2 |

Gossip's own share of the cure is in a285806, 9ca83e6 and 574b4c0, and the lab's figures below include it.

Simulated, 4 and 3 cores, three seeds, shortly before d7c717c: seconds from the return until no core lags by 250 ms any more. The run ends after 8 or 9.4.

| link, in streams | away for 0.5 s, 3be9981 | after | away for 2 s, 3be9981 | after |
| --- | --- | --- | --- | --- |
| 1.4 | 8.8 to 9.4 | 0.7 to 0.8 | 7.0 to 8.0 | 3.5 to 4.2 |
| 1.8 | 3.0 to 9.4 | 0.5 to 0.6 | 3.5 to 3.9 | 1.9 to 2.5 |
| 2.7 | 0.8 to 1.0 | 0.5 | 1.9 to 2.4 | 1.1 to 1.4 |
| 4 | 0.7 to 0.8 | 0.4 to 0.5 | 0.9 to 1.0 | 0.7 |
| No limit | 0.3 to 0.4 | 0.3 to 0.4 | 0.1 | **0.5** |
| Into the west of three regions 1.8, and a tenth of that from the east | 0.8 to 1.0 | 0.5 to 0.6 | 2.4 to 2.5 | **2.7 to 5.4** |

The window's start costs a wide link some round trips, and requests to the far, thin link hold up the last row.

In the lab, on a busy machine: the worst wait from commit to delivery, in ms. The layout is 4 and 3 cores, 60 ms apart, at 4,000/s.

| case | 3be9981 | d7c717c |
| --- | --- | --- |
| `one-copy-link` | 130 to 8,624 | 87 to 424, in 10 runs |
| `copies-90` | 233 to 4,211 | 87 to 255, in 10 runs |
| 1.8 streams, cut for 0.6 s | 5,776 | 311, 336 |
| 1.8 streams, 20 ms, cut for 3 s | 49 | 284, 331 |
| 2.3 streams, 150 ms, cut for 2 s | 7,489 | 482, 443 |
| 4 streams, cut for 6 s | 172 | 136, 492 |
| 8,000/s over 2.1 streams | 5,508 | 261, 362 |
| 1,000/s over 2.4 streams | 459 | 280, 302 |
| No cut, but the link narrows to 1.7 streams | 6,564 | 992, 878 |
| Three regions; the east returns over two links of 2.1 | 1,685 | 1,466, 171 |
| The west returns over 1.5 and 0.9 | 58 | 263, 208 |
| `known-late/barely-linked` | 11,145 | 1,838, **5,107** |
| `known-late/cores-return` | 15,162 | **5,878, 4,260** |

Builds on the way had late runs of the short cut, of the narrowing and at 1,000/s, so two runs do not show that those always hold.
`leader-faults.yaml` had a p99 of 332 and 199, against 346 and 238 before. `lost-disks.yaml` had gaps of 221, 266 and 219, against
231 and 234; its worst waits were 1,542, 906 and 945, against 1,019 and 1,021.

`link-collapse.yaml`, which had left no result twice, left one in all of 15 runs at various builds, with no violation. So did three runs each of
the two cases without a near core for which a shortened drain had listed some ([57](0057-jams.md#where-it-stands)).

Wrong guesses:

- **That a core next door should be the only source, and pass batches on, whenever it can.** At peak it also feeds the region's
  receivers, and `leader-faults.yaml` had p99s of 297 to 557. Now that holds only if it shares a copy itself.
- **That a lagging core should keep its route for all of P.** With its own line at fault, `thin-links.yaml` went from 227 to 461.
- **That slow sources should be measured and left out.** The first stripes always take longest, so good ones were left out for good.
  Giving up a stripe that a later one has overtaken does the same with less.
- **That sharing cores wait too long before they pull from each other.** Pulling at once changed nothing beside a thin link.

## Not solved

- **Cores that return while their receivers are fed from afar,** over about two streams. The transfer's queue stalls those
  pushes, and the receivers end up waiting for the cores.
- **Three copies into a link of 1.4 streams,** as at a start. The half second until it is judged full leaves a backlog that drains
  slowly, and then comes again as blocks.
- **A returning region's own clients** waited up to 3 s for their backlog to commit in two of ten runs of `copies-90.yaml`. The
  likely cause is that their batches cross the other way in four copies.
- **One thin link beside a wide detour,** simulated with 0.25 to 0.6 streams between east and middle. The east used to stay 0.5 s
  behind by pulling everything from the west. It now swings between batches and blocks, takes no commands during the latter,
  and in one of nine runs fell far behind.
- Only a try shows that a link has room again, and each costs some 300 ms of delay. They come after about 4, 32 and 256 s.
