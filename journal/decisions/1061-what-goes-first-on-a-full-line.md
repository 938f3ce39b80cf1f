# What goes first on a full line

**The problem.** After an overload, one lane of a receiver was 2 s behind and another current. The first counted as history, and gave way to the second.
With lines 95% full, no point of the sweep recovered. All figures here are simulated.

**The design.** An Ack says how late the child's reader is, and how far that link's lanes are ahead of its slowest. The parent's window aims at a longer queue for the first, and a shorter one for the second.

## How the rules were judged

One seed tells nothing: any change redraws every choice. So each of 2,100 runs had a new seed and a random subset of the switches, and a regression gave each switch's effect on each kind of fleet.
Every run then counts for every switch. A standard error is 5 to 8% for orphans.yaml on bad hosts, and 4% for hard wide draws. [1060](1060-why-real-zones-flooded.md) says where the switches are.

| kept | gain by itself |
| --- | --- |
| Windows by lag and lead | The p99 of orphans, 24%. With the trees frozen, 6 of 6 runs at 85% recovered, for 1 of 6 |
| An importer gives way to any route that is clearly ahead | The p99 of orphans, 28% |
| A late node remembers a short queue in its own line | Recovery, 18%; the worst wait on short processors, 11% |
| A lane asks its relays for a Status as its turn begins | Copies across regions, 5 to 10%. Remote regions catch up 8% later |
| A limit of 4 shares | The worst wait of orphans, 20%; the p99 of herd.yaml, 10% |

These were compared directly.

| kept | gain |
| --- | --- |
| A relay that its importer sheds needs no turn, and the next is shed sooner | When relays' downlinks fail, the worst wait falls from 1,145 to 947 ms. It was 1,327 |
| A lane at twice the stream's pace owes nothing | A region that returns at peak catches up in 3.5 s for 3.6, and at worst 3.8 for 4.2 |

**The order is weak on long links.** On a path of 100 ms the discount for lost packets lets every window keep a queue of 170 to 220 ms, whatever it aims at.
I tried no discount once a queue has stood for three round trips ("Keep two trials on full lines"). Behind a link that narrows, the worst wait fell from 1,980 to 1,657 ms.
But the peak over a lossy link without BBR then did not catch up in two minutes, probably since a socket's backlog is such a queue too. It lost.

**Rules that went,** since no kind of fleet missed them: the debt that lanes share; the margin that grew with the lag; the rest for a lane about to be current; a parent's pace and limit corrected by its child;
no penalty for a far parent of two lanes; small trees giving way; imports from a drained parent; imported history that must gain; and handing over below the top of a zone.

**Wrong guesses.** The regression also found no use for leaving a weak parent for another zone. It shows means, and that rule saves one run in 500: four tests failed without it.
Counting only standing queues as a node's own helped on stalling hosts, but costs about 8% more bytes while processors are short: 16 points of the sweep are too costly, for 3.

## What is left

When 30 of 36 receivers without spools return behind a link of two streams, 2 runs of 12 are late. It was 9 once the simulator opened readers late, and none before. History and the live stream each get half of the link. Of 30 fresh crowds 4 are late, for 6.

With lines 95% full no point of the sweep recovers yet. Five of six short overloads ended in the other trial of that commit: a late or busy node counts any queue as its own, and sheds all children only below 90% of the stream.
That also undoes the cost in bytes. It is not in, since the crowd above is late with it on its test's seed.

At 95% the stream leaves 5% of a line, and framing and control take 2% or so. A backlog then needs about four times the least time, and the sweep waits for three times and 20 s.
True uplink speeds did not change that. At 85%, the median lag peaks at 1.55 s after a shortage that explains 0.9. My guess is the link model: bytes that queue on a narrowed line keep the narrow rate after it widens.
Cores that return behind a link of 2.1 streams are no better. They and the receivers each need a copy, which leaves a tenth of a stream for the backlog.
