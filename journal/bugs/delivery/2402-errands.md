# A depot that only neighbors fed could not catch up

**Found by** a model that had fixed [the other half](../workers/1502-work-that-outlasts-a-read.md) of an independent test's find.

**How it showed.** A depot with no route to a core gets the live stream from its neighbors. A reader there that needed an older block, or a snapshot, waited until it was given up.

**Cause.** Only cores have all blocks, and nothing made a neighbor fetch one that it did not need itself.

**Fix.** After 2 s without an offer or a link to a core, the reader sends a neighbor an `Errand`. That neighbor keeps a reader in the same place, so it fetches and offers the blocks in the usual way,
as bulk. It runs at most three, on at most eight tracks in all, only while it is current itself, and only as long as they are repeated. v0.4.0 ignores the message, and the reader then tries another neighbor.

With real processes behind a firewall, 3 MB of old log then took 2.7 s, and a snapshot of 9 MB with its next command 5.7 s. Before, neither came in 30 s.

**A wrong first form** began an errand as soon as a lane was an orphan, and let it keep a neighbor's first track open. In a simulated region that returned together, that track then went before the neighbor's own reader for 5 s.

**Limits.** An errand never leads to another, or two cut-off nodes would keep each other busy. So one neighbor must reach a core. A hostile neighbor can take a node's three places.

**Tests.** `TestADepotThatReachesNoSourceGetsWhatItsNeighborsNoLongerHave`, `TestErrandsAreFewAndEndWhenNobodyRepeatsThem`.
