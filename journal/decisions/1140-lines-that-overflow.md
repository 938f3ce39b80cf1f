# Lines that overflow

**The problem.** With queues of 15 ms, [the leader changed again and again](../bugs/delivery/0427-leaders-and-herds.md) while a region's cores caught up.

A trace of each gateway's drops, beside the bytes of each kind, showed three floods in a row. The cursor's window grew to twice what the line holds. Then the clients' backlog came, under a window that aims at 125 ms of queue.
Some seconds later the prices ran out, and the spare copies came back. Every controller went by a standing queue, which such a line never shows.
Each flood dropped the statuses of both cores in the middle, so to the others the region looked dead.

## Options

All are simulated: gateways of 4 streams, and the east back after 3 s. A seed fails by a takeover, a commit gap over 150 ms or a catch-up over 3 s.

| | seeds that fail | takeovers |
| --- | --- | --- |
| Before | 17 of 20 | 27 |
| The window spread over a round trip | 10 of 12 | 28 |
| That, and the parent's rate for history, which real cores have and the simulator lacks | 6 of 12 | 12 |
| Spread, and complaints must last during a comeback | 11 of 16 | 16 |
| Spread, and a late block after a queue cuts the window | 4 of 12 | 8 |
| Spread, and a dropped status anywhere cuts the cursor and all clients' windows | 1 of 12 | 2 |
| That, with lasting complaints and a price for the link | 0 of 16 | 0 |

The last is nearly what was kept. But a busy host on a lossy link gives the same sign, and would have throttled every client. So the sign counts only during a comeback, and holds back only the cores that came back.
Each part was then taken out in turn, over 16 returns of the east and 16 of the west:

| | seeds that fail | takeovers |
| --- | --- | --- |
| All parts | 1 | 0 |
| Without spreading the window | 4 | 0 |
| Without lasting complaints | 2 | 2 |
| Without cutting the clients' window | 2 | 2 |

A cut starts from the rate that arrived. Starting from the window caught up in 1.2 s for 2.3, and had gaps of up to 570 ms for 150.
Doubting complaints until the spare copies are back removed the 5 remaining takeovers in 48 returns.

## Result

20 seeds each, as seeds that fail; takeovers; mean catch-up. They overlap with the seeds above.

| | before | after |
| --- | --- | --- |
| Queues of 15 ms, the east returns | 17; 27; 1.8 s | 2; 1; 2.4 s |
| The west returns | 13; 18; 2.2 s | 5; 0; 2.3 s |
| Gateways of 8 streams, queues of 10 ms | 6; 10; 0.6 s | 0; 0; 1.0 s |
| Queues of 8 ms | 20; 66; 5.2 s | 10; 11; 3.4 s |
| Queues of 50 ms | 0; 0; 1.0 s | 0; 0; 1.0 s |
| A wide line that loses 2% | 0; 0; 0.4 s | 1; 2; 0.4 s |

**Left.** The window doubles in its first round trips, before any drop is known. That makes most of the gaps of 200 to 300 ms. With queues of 8 ms, one pulled batch overflows the line by itself.

**A cost, found afterwards on real cores.** Three cores return over a link of 120 ms that loses 0.3%, and the leader fails 6 and 13 s later. In three pairs of runs the longest commit gap was 937, 1,421 and 1,385 ms,
against 416, 305 and 229 before this change. The likely cause is the doubt about complaints during a comeback, which none of the runs above tried with a leader that had really failed. It was not isolated.
