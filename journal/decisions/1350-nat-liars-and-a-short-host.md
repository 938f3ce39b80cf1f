# NAT, liars and a short host

This goes on from [1171](../measurements/1171-what-late-draws-have-in-common.md). All figures are simulated. **None of these changes is in.** The patch is in "Keep the second trial on NAT and on a greedy neighbor".
It draws every run anew, and each version of it failed one to three of the simulator's tests, not the same ones.

## NAT

Of 1,000 receivers 100 can be dialed, and the 80 busiest die. With the first trial, 1 run of 10 was late. The late receivers had no link at all for over a second, while a core beside them fed 418 lanes.
So a caller now displaces an idle link of a full node, and such a node keeps first the children that take all lanes from it. With both, none of 30 runs is late, 20 of them on fresh seeds, and the mean of the worst waits falls from 1,100 to 770 ms. They were not run apart.

**A wrong step:** to name first the neighbors who have taken a call. At a start those are the ones near the cores, and a region 250 ms away then waited 1,077 ms for 634, over 20 seeds.
Leaving out only those whom nobody has called in 4 s gives 729, and still no late run of 10 behind NAT. But one start of 20 is late, where none was.

## Why a short host loses a tenth

It is mostly not idle. With half the processor time that the stream needs, it idles for 2.6%, and spends about 4.5% on Acks, statuses, credits and timers. With a quarter, that is 0.7 and 7%.

The idling is a far parent's rest. The child's own queue of 500 ms passes for the link's, the parent rests for 250 ms, and the other lanes have used up their credit.
Allowing a turn of the host for each piece under way raises the use from 93.2 to 94.0%, over 25 seeds. With a quarter it is 92%, and one seed of 25 stays under the test's 90.

## Two liars behind 200 ms

Three to five runs of 100 are late. Two causes showed:

| cause | change |
| --- | --- |
| A neighbor says that it is 3.5 s behind, and is given that long, also once it offers the piece | The excuse ends with the offer |
| A laggard takes one lane from a relay of 10 Mbit/s, at 1.0 to 1.6 times the stream, since the long link seems dearer. This needs no liar | Such a parent counts as slow |

The first change, and caps on that excuse, gained nothing: 7 to 10 late runs of 200, for 8. Nor did it help to advertise the lag of a track's slowest lane, or to prefer relays that have delivered before.
With the second change, the first, a cap and that lag, and without the calm and the link's penalty, 5 of 200 were late, for 11. That is within two standard errors.

## Two defects on the way

- A busy host sends no Receipts, so all its strands seem full. The first to get one is then dealt 92 pieces of 100. One connection of draw 380 had 8 MB under way, probably so, where 6 MiB are allowed. A Receipt for each 768 KiB mends it.
- A train seemed to take no time if the neighbor's greetings had met a queue. A line of 15 KB/s then passed for 140, and its node took 30 calls. Without the patch, 3 seeds of 40 fail the test of thin uplinks.
