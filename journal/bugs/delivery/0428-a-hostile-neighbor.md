# A hostile neighbor

K53, found by [reading the gossip](../../decisions/0107-doubting-the-new-gossip.md). **Open,** but for [the Finds](0582-a-budget-for-finds.md). The other two tests are expected to fail. The liars [make others late less often now](0580-a-full-uplink-passed-for-noise.md#unused-seeds).

| what | now | cause | test |
| --- | --- | --- | --- |
| A laggard's share beside a greedy neighbor, wanted 1/6 | 12%, or 6% with blocks of 2 MiB, as at f31d17d | Only the windows share an uplink, and each follows the queue that its child reports. A fix needs turns by child | `TestANeighborWithManySubscriptionsDoesNotStarveALaggard` |
| Repeated Finds | All of 1,000 at once are looked up | `cache.find` walks the pieces, and a receiver bounds nothing | `TestRepeatsOfAFindAreNotEachLookedUp` |
| Two liars behind 200 ms | 4.5 s, and 1.4 s without them | Each node finds them out alone, at a second a try | `TestLiarsBehindALongLinkMakeNobodyLate` |

The last is chaos seed 192 without its `tune` events, which would excuse it. Four of 60 new draws of that are late, two of them also without the liars.
With those events, none of 16 draws has a violation, where f31d17d has one in 10 of the same 16.
