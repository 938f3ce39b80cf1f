# Relays that become slow, and what stays in their queues

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** At 3be9981, 14 of 2,000 `Ordeal` seeds made a receiver late that had never been away. Most had a region without a core
whose busiest relays lost their uplinks or half their downlinks. And in the lab, a small region behind a thin link was seconds late after
a short cut.

Figures are simulated, and the variants without a commit were scratch builds.

## Taking blocks back

A relay whose uplink fell from 125 to 6 MB/s had some 15 MB queued before any report reached it. That is 2.5 s of blocks which its children
had long since pulled elsewhere, and its own requests waited behind them. A cut does the same, and the queues then flood the link that
has just healed.

A block that has not reached the socket can now be taken back. The test set is the 93 seeds with a wait over 1.1 s, each under other seeds.
The worst wait is a geometric mean, and differs by about 0.03 s between runs of one design.

| design | worst wait, s | late runs | copies |
| --- | --- | --- | --- |
| Before | 1.22 | 13 of 93 | 1.0077 |
| Three of the small rules below | 1.15 | 11 | 1.0073 |
| And take back what the child has, skips or left, or after 1 s | 1.09 | 9 | 1.0042 |
| **And after 250 ms on a weak or overloaded uplink** | 1.12 | 6 | 1.0044 |
| After 250 ms always | 1.13 | 10 | 1.0038 |

The rules of a3931e1 gave 2 to 4% each, and together took 186 runs from 1.20 s and 24 late to 1.09 and 14:

- A child leaves a near pusher whose blocks wait long. One had stayed with a pusher 1.6 s slow, since each push still beat the pull.
- A lane's root always pushes to one child. It had dropped a burst for all, who then each pulled it from there.
- A root's first far pulls grow with the link, a far pusher is given up sooner, and a slow lane may be pulled from afar by turns.
- A weak uplink no longer serves pulls at a lane's rate, which was more than its line.

No gain came from judging a jam by the median neighbor, from a root that resigns when it has any queue of its own, from voluntary moves
past a slow root, or from leaving a late pusher only for one that has the missing block.

## Turns in a small region

[Turns](0054-long-links.md) applied only among eight or more near receivers, on the guess that a few could do no harm. Five can, on a link of two
streams: when their cores died, each subscribed to every lane across it. In a small region every node knows all others, so it can take its
exact place in line.

256 runs of five receivers behind 1.8 or 3 streams, with cuts, dead cores and dead relays:

| design | late | over 1 s | p99, ms |
| --- | --- | --- | --- |
| No turns | 16 | 45 | 157 |
| Turns for pushers | 2 | 19 | 92 |
| And for pulls | 3 | 9 | 87 |
| **And the silent lose their place** (with the rules above) | 1 to 3 | 7 to 9 | 84 |

With its cores dead, such a region waits 0.3 to 0.5 s at worst, where it waited 5.5 to 7.5.

A crowd that had just caught up did the same thing: its trees were still small, so after one turn everybody went far, and took seven copies.
A lane that has never had a pusher now waits longer if a near neighbor has it. The same wait for all lanes slowed repairs (1.15 s
against 1.09).

## Where it stands

On 1,000 `Ordeal` seeds that no change was tried on (4,001 to 5,000):

| commit | late seeds | catch-ups over 70% of their allowance | seeds with a wait over 1 s, 1.5 s, 2 s |
| --- | --- | --- | --- |
| 3be9981 | 10 | 18 | 47, 16, 3 |
| 1f33150 | 6 (4037, 4099, 4208, 4356, 4559, 4913) | 4 | 51, 12, 4 |

**So the gain for catch-ups carried over to new seeds, and the one for the live stream did not show.** Of 10,000 `Chaos` seeds, two are late
(2362, 3307), where three were. What is left has three shapes:

- A region without cores loses so many uplinks that the long link must carry several copies, and it is nearly too small for that.
- A root's own downlink fails. It cannot tell that from a jam on the long link, and its region sees only a lane that moves slowly.
- Two long links have the same round trip, so the free one hides the jam on the other.
