# Busy hosts took close regions for one zone (D5, D8)

**Found by** a model, in random fleets. All figures are simulated. Of 400 fresh ordinary draws from 800,000 on, 16 were late, and 7 of those on a link between regions.

**Cause.** I printed what each receiver knew of its parents in other regions. The border of a zone grew by three times the hosts' noise, up to 20 ms, since the best of a new link's three round trips has waited too.
But it stayed that wide after forty round trips, and thin uplinks make as much noise as busy hosts. So dozens of lanes crossed links of 11 to 30 ms, and filled them when the load rose.

**Fix.** That allowance falls with the square of a link's round trips.

| on 36 late or nearly late draws, two seeds each | late runs | the worst wait's geometric mean, ms |
| --- | --- | --- |
| Before | 39 | 1,861 |
| The allowance falls with the count | 28 | 1,621 |
| **With its square** | 23 | 1,360 |
| And never below a sixth | 25 | 1,434 |
| No allowance between nodes whose shortest links differ, alone | 30 | 1,616 |
| The square, and a border at the parents that meet a queue | 24 | 1,314 |

**Wrong guess.** [2407](2407-late-deliveries-that-stay-open.md) said that a fix must find the link by its queue. By then it is too late: one zone needed 1.5 s to get from 43 lanes to 8.

**What the fix broke.** Draw 182 was then late in 26 of 48 runs with other random choices, for 13. Two of its far zone's three receivers have slow lines. The third has no shorter link to tell of,
so no height shows, and the two took each other for far. The noise had hidden that in some runs. A node with at most two nearest neighbors now allows 20 ms to one whose shortest link is like its own.
That left 3 of 48. Of the draw's first 160 seeds of arrivals, no feasible one is late; 3 of 58 had been.

**On fresh seeds,** with all of 2800 to 2805, 11 of 300 ordinary draws from 900,000 on are late, for 19. Two are late on a link between regions, for ten. Two of the 11 had been on time.

**Tests.** `TestBusyHostsTellCloseRegionsApartBeforeTheirLinkIsFull` waited 3.1 to 3.8 s on four seeds, and now 0.1. `TestTwoSlowLinesInAZoneOfThreeAreNotApart`.
