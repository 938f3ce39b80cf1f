# The queue that a late core makes

## Problem

[cores-return.yaml](0091-a-cursor-for-late-cores.md#not-solved) was late in some runs. The cursor aims at a queue of 12.5 ms, but a [virtual](0154-history-gives-way.md) trace showed 60 to 70 on the link, and up to 146 with
the small blocks of that time. The live stream of the receivers behind it waited there.

A queue is a block's transit above the least of late. The link fills in the moment of the return, so the first blocks met a queue already, and it passed for the link's length. The cursor then kept it.

## Options

| option | result |
| --- | --- |
| Drain the link now and then, as BBR does | Not built. It costs a wide link its rate, and gossip's bytes would not drain |
| Judge by the slowest block in each 32 KiB | Not built. It was meant for small blocks that pass a fair queue, and those were not the cause |
| **Take the least transit from statuses too** | Chosen. They come before any block, and pass a fair queue. A block's own time on the link is taken off |

## Numbers

| | before | now |
| --- | --- | --- |
| The link's queue, virtual, ms | 59 to 71 | 20 to 27 |
| The link's use, of 70 Mbit/s | 68 to 71 | 68 to 70 |
| cores-return.yaml, real processes, three runs side by side: p99 to delivery | 116, 122, 113 | 99, 93, 90 |
| Its worst wait | 193, 208, 209 | 189, 198, 191 |

None of those runs was late, before or after, nor were four more with pulls and zones. So the lateness had gone already, most likely when blocks came to be at least 3 ms apart.

A wide link is used whole. In power-returns.yaml with a fifth of the receivers, virtual, the eastern cores take one copy at 800 Mbit/s from half a second after their start, with a queue of 11 ms. They make up 15 s in 1.5.

In the agreement simulator, `TestDrawnThinLinks` fails on a few unseen seeds, most of them for a slow catch-up behind a thin line. Of 120 from 7001 that was 4 before entries 154 to 157, and 6 after.
Two of the six came of taking off a block's share of the queue as well as of the round trip, which hides half the queue from a window of two blocks. Only the round trip's share is taken off now, as in gossip.
Of 120 from 8001, 2 failed before, and 3 after with either rule.

## Not solved

Over a link of 2.1 streams the cores still gain only when the load falls: the live stream crosses for the receivers, and later again for the cores. Late cores would have to keep live blocks
ahead of a hole in their log.
