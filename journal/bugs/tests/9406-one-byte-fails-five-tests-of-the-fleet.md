# One byte more in a greeting fails five tests of the fleet

**Open.** Found by a review of the tests. The old tests all stay, since no replacement has been measured or read.

`go test ./internal/rigs/sim/fleet -pad N` shows it, with `TIDEWATER_LONG=1`. These runs leave out `TestSeeds` and `TestOrdeals`, and have the gossip of daa1a262.

| test | no padding | 1 byte | 7 bytes | 32 bytes, stopped early |
|---|---|---|---|---|
| `TestFleetsWithRoomToSpareAreOnTime`, a very long link: at most 4.2 s | 3.3 s | **6.8 s** | **9.5 s** | |
| `TestDepotsThatLookForHubsSpareAThinLink`: at most 4.2 s | 2.9 s | **10.1 s** | **10.1 s** | |
| `TestGreetingsAndHeartbeatsLeaveThinUplinksFree`: one seed of 40, at most 2.5 s | One, 2.0 s | One, **3.2 s** | **Four**, 2.4 s | |
| `TestLiarsBehindALongLinkMakeNobodyLate`: its strict seeds | Passes | **4.2 s** | Passes | |
| `TestTheLargestCommandsAreOnTimeOnThinUplinks`: no feasible seed is late | Passes | **2.4 s** | Passes | |
| `TestUplinksThatNarrowTwentyfoldMakeNobodyLate`: at most 2.6 s | 2.2 s | 2.1 s | **3.4 s** | |
| The slow receiver: one run of 12 under 90% | One | One | None | **Two** |

So it is not only the strict seeds. Most of these are ceilings that were set by too few runs, and three known issues understated their waits.
Four jams of 40 are far more than the one in 200 of journal 5971, so there the greeting's size may matter, and not only the draw.

## Streams of their own do not help

I gave jitter, loss, noise and the congestion window a stream for each pair of nodes, and each node its own for its boots. These are the herd's worst waits in seconds, on the seeds 40 to 51.

| | 40 | 41 | 42 | 43 | 44 | 45 | 46 | 47 | 48 | 49 | 50 | 51 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| One stream | 3.0 | 1.8 | 2.1 | 2.1 | 1.5 | 2.4 | 2.8 | 1.5 | 1.4 | 2.4 | 1.8 | 1.0 |
| With a byte more | 3.0 | 1.8 | 1.5 | 1.8 | 1.5 | 1.5 | 1.5 | 1.9 | 1.6 | 2.3 | 1.6 | 1.3 |
| Separate streams | 3.1 | 2.0 | 1.0 | 2.2 | 1.3 | 1.2 | 3.7 | 1.1 | 1.3 | 2.3 | 2.7 | 1.1 |
| With a byte more | 2.1 | 1.9 | 2.0 | 2.2 | 2.1 | 2.1 | 1.7 | 1.0 | 1.5 | 2.1 | 2.6 | 1.0 |

The byte changes four verdicts with one stream, and three with separate ones. My reading is that gossip chooses parents by timings, so any shift soon gives other trees. The split would also redraw every test once, so I left it out.

## What a replacement needs

I did not try to mend the lateness, since that is itself a change to gossip. A test of k runs, bounded by the worst of N earlier ones, fails a harmless change k times in N + k.
For 20 runs and one false failure in a hundred, N is 2,000. That is ten minutes of 32 processors for the herd, and about one for each of the liars, the largest commands and the very long link.
Measure them before gossip changes. `-redraw N` gives as many fresh runs as are wanted, under the same seeds.
