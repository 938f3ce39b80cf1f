# A cursor for late cores

## Problem

A core that was behind asked up to four others for stripes of blocks, with guides, spells alone and requests that could not be taken
back ([18](0018-coming-back.md), [19](0019-thin-links.md#a-region-that-returns)). That was a second design, of 530 lines.

## Design

A late core is sent no batches, and keeps one cursor on one parent's log, under `flow.Window`. Cores at one site follow each other.
Each byte comes once at any lag. On the way back it stops the blocks first and pulls the few batches in between. Overlapping the two
would send a round trip of the stream twice, and was not built.

## What failed

| guess | what happened | now |
| --- | --- | --- |
| Acknowledging installed blocks is enough | Blocks behind a lost one counted as in flight, so the window doubled on a link that dropped | Early blocks are acknowledged too |
| Any majority can tell that the stream stood still | Three cores and two old disks did, and then pulled 10 MB by slots: gaps of 340 to 440 ms in `lost-disks.yaml`'s cases, against 220 to 250 | Only a sure one |
| A small first window costs little | With the majority waiting for it, 904 ms against 123 (simulated) | 16 MiB if the parent hears no majority on time |
| Every block shows the queue | Those of up to 4 KiB pass a fair queue, and the window grew over a queue of 100 ms | Only the larger ones count |
| Prices tell which parent to take | They are highest where the load was, so a core chose a link of an eighth of a stream | Distance alone, and lost ground |
| A follower should soon try without a slow parent at its site | Beside gossip all lose ground, so three cursors crossed | After 4 s |
| Counting a queue over 25 ms eightfold would leave gossip more room | `cores-return.yaml` was late in 3 of 6 runs, against 0 of 3 | Not kept |

After the second and third cures the gaps were 249, 255 and 854 ms, against 254, 285 and 342 beside them. The long one was not traced,
nor was one of 1,005 ms at the restart of four cores, in a whole run of f36102f on a busy machine.
The backlog after such an outage commits more slowly, since it is let in slowly: a p99 of 990 to 1,350 ms against 710 to 1,300.

## Not solved

**`cores-return.yaml` is still late in some runs:** 3 of 13 at 95856ad on a busy machine, by up to 3.7 s. In the others the worst wait is
0.2 to 1.8 s. With the cursor held to two blocks it was 0.25 s in four runs, but the cores never caught up. So the cursor's
queue sets it off, although it aims lower than gossip's and takes only half a stream. In late runs the receivers change
parents several times as often, and fall back until they meet the cores. Two runs at f36102f held, which shows little.

On that link, and on one of 1.4 streams, the cores gain on the stream only when the load falls, since the receivers' copy goes first.
