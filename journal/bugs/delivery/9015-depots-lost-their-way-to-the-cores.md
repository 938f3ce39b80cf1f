# Depots lost their way to the cores when their hubs restarted

**Found** by a tester (N39). After both hubs had restarted, depots delivered, but were silent and had no current reads, for good.

**Cause.** A depot asked for tunnels only at neighbors that it had dialed. A hub that starts may dial first. And depots that reach each other often have no hub for a neighbor.

**Fix.** It also asks those of its seeds at which a receiver has answered it. The search for a core calls every seed, so it finds them just when they are needed.

| option | why not |
| --- | --- |
| Ask every seed | Most fleets list cores, which would get a handshake from each depot whenever one of them is down |
| Ask neighbors that have called | Most of those cannot be dialed, and each try uses up a turn |

**Not covered.** A depot that lists only cores which it cannot dial, and was found by a hub.

The tester's first script passes. In its second, of 45 depots that reach each other, none was silent, but one failed a current read, on busy processors. That was not traced: a depot may spend its turns on neighbors.

**Test.** `TestADepotReachesTheCoresByAHubThatHasCalledItFirst`. No byte of gossip has changed.
