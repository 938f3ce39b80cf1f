# A zone that floods its own link

**The problem.** orphans.yaml collapsed by 8 to 20 s on real processes, and by 12 s in the simulator. A returning crowd starved its own cores ([960](0960-cores-in-the-simulators-queues.md)).
All figures here are simulated. I printed each request for a parent in another zone, with its reason. That showed four causes.

1. **A whole zone imports at the same moment.** When the top of a lane stalls for two long round trips, every node below gives its parent up, trusts no neighbor, and asks a core: 55 requests in 200 ms.
   A crowd that has just started knows only the cores, and does the same.
2. **Weak receivers know only weak neighbors.** Once their few strong ones were dead, they had 12 neighbors and none with room, while strong relays fed 13 lanes of a possible 33.
   They asked for referrals, but from their weak parents, and could not call them: the start had used up the budget of dials.
3. **Importers did not merge.** One with no children waited for the large tree to give way, which had never heard of it. On a full link they moved from core to core, at a copy of the window each time.
4. **A healthy lane advertised a lag of 2 s,** when another lane trailed and the reader was one block behind. That sent its whole subtree abroad.

## What each change gains

The fleets "like orphans" are drawn with 50 to 110 receivers, links of 2 to 5 streams and 40 to 120 ms, and 30 to 66% weak lines. The crowds are 40 to 85% of 50 to 130 receivers.
"Hard" are ten of the former that were often late. A p99 is the geometric mean over the runs, in ms. A difference of a tenth, or of two late runs, is noise.

| change, on top of those above it | on | late | p99 |
| --- | --- | --- | --- |
| A turn of up to 1 s before history is imported | 30 crowds | 4 to 1 | 510 to 273 |
| Weak nodes wait up to 200 ms before a live import | 24 like orphans | 2 to 2 | 361 to 285 |
| All wait 300 ms, or 600 below a parent that waits too; no move on a full link | 30 hard | 13 to 9 | 729 to 609 |
| No false lag | 30 hard | 9 to 8 | 609 to 604 |
| Small trees give way, and on a full link also to a later one | 30 hard | 8 to 8 | 604 to 550 |
| All of these | orphans.yaml, 10 seeds | **10** | 1,201 |
| Referrals from and to strong relays, with 6 dials kept for them | orphans.yaml | 10 to 3 | 778 |
| And a node with few relays asks before it needs one | orphans.yaml, 10 other seeds | **0** | 305 |
| A laggard that is short of processor time imports nothing | the share of its host that it uses well | | 91% to 95% |
| A core that catches up does not count its backlog as the stream's rate of blocks | catching up after a cut of 4 s, 10 seeds | | 3.6 to 3.3 s |
| A laggard passes on fewer ticks, and a busy one sends fewer credits | the share that a still slower host uses well | | 89.7% to 90.8% |

The turns are drawn so that their odds grow exponentially. Then few are early in a crowd of any size. With them, the cores' worst lag in the small fleet-morning fell from 3.4 s to under 60 ms.
Without the kept dials, 8 of 10 seeds of orphans.yaml stay late. Letting calls to standby cores use that reserve cost half the gain: more links to cores made more imports.

## What lost

The switches are in "Try switches that keep a zone from flooding its link" and "Try switches for the views of weak receivers".

| tried | result |
| --- | --- |
| Windows whose target queue grows with the child's descendants | 482 to 434 before the turns, and nothing after |
| Less than one piece a round trip for history | 510 to 474 alone, and nothing beside the turns |
| No discount for a lost packet while little is under way | 600 to 482 alone, and nothing in the end. The discount does hide a real queue of 0.75 to 1.25 round trips |
| An importer on a full link sheds no child | Nothing |
| A limit of 4 shares for 2.25 | orphans.yaml from 10 late to 5 alone, and nothing beside the referrals |
| Weak nodes count as 2.5 times as far, and contacts say so | Worse, 482 to 770. My guess is that it spent the dials, and drew in far nodes |
| Importers ranked by the size of their tree | Worse, 361 to 425 |

**Wrong guesses.** I expected an order of precedence among windows to be the cure, and built three. A window cannot shrink below a piece for each lane, and 40 such imports fill a link.
What works is not to start them. I also judged the first changes on fleets like orphans, and only then ran orphans.yaml itself, which was still late on every seed.

None of this helps the wide draws, which are late for other reasons: cold starts, thin streams, large commands, and zones that round trips do not show ([962](0962-links-that-fill-together.md)).

## Rules that went

Four rules were taken out, after these and two more had been switched off together: the bound on a far parent's pace by its window, the move to get a connection to itself, the frequent review of second-hand
history, and the import from a swamped parent. Of 200 fresh wide draws 50 were late, for 49, and of 50 crowds and hard fleets 2, for 1. They were not measured one by one.

## In the end

On seeds that were not used to build it. The later column also has the changes to the herd and to wide links that were made at the same time.

| | before: late, p99 | after |
| --- | --- | --- |
| orphans.yaml, 10 seeds | | 0, 203 from end to end; the worst wait 1,409 |
| 30 fleets like it | 4, 624 | 0, 315 |
| 30 crowds | 6, 558 | **2**, 375 |
| depot-storm.yaml, 5 seeds | 0, 103 | 0, 105 |

Still open: cores that return behind a link of 2.1 streams. The simulator now has their receivers late by 2.1 s there, which real runs were not.

**What the turns cost.** Where the link has room, a turn is only a wait. When the busiest relays' downlinks fail behind an uncapped link, the worst wait of 12 seeds averages 1,205 ms, and 3 exceed 1,500.
With turns of 150 ms it is 1,116, and with none 887. None is late. A zone that remembered how much its link has carried could skip them. That is not built.

## On real processes

The simulator was wrong to call orphans.yaml mended. Three real runs of 952ccde, in turn with 2c955e5 on 32 threads:

| | p50 | p99 | worst | late pairs | copies across regions |
| --- | --- | --- | --- | --- | --- |
| 2c955e5 | 5,112, 5,374, 5,636 | 9,568, 16,384, 9,830 | 12,330, 25,197, 18,153 | 14, 17 and 17 million | 3.4, 4.3, 4.2 |
| 952ccde | 21,365, 90, 201 | 49,021, 1,712, 1,229 | 49,169, 3,006, 2,123 | 15 million, 68,164, 1,835 | 7.8, 1.9, 2.8 |

On a quiet host the warm-up is now on time, and the first late commands come at 21 and 24 s. In the first run the host withheld 18% of its time, and the zone drew 7.8 copies and never gave them up.
So turns keep a zone out of the flood, and nothing brings it back: imports that meet a queue still do not shrink. That is the next thing to build, with stalls of the host in the simulator to show it.
