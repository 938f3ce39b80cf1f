# The first command after a rest, and the herd's thirty seeds

## What held

Real processes in network namespaces on a very busy machine: 3 cores, 3 relays, and 6 depots behind NAT. Each trial rested for 30 s or more,
had a fault, and 0 to 6 s later one command. A wait runs from the acknowledgment to the slowest reader.

| fault | trials | worst wait |
|---|---|---|
| The busiest relay or core is killed, paused or cut off, or all relays are cut off | 28 | 0.25 s |
| Paused or cut off, with three receivers of v0.5.0 | 8 | 0.33 s |
| The busiest hub is cut off, with 30 depots that reach only hubs | 4 | 0.47 s |
| A relay is paused, or a core cut off, after 345 s | 2 | 0.32 s |
| The receivers' NAT forgets flows after 10 s, twice with a core paused too | 4 | 1.39 s |
| All flows of all depots are forgotten at once | 5 | 1.87 s, after 345 s |

None of 635 pages was falsely stale, and their time was at most 9.7 s old. A depot that was cut off said so after 2.2 s. `get`, `await`, status,
a revocation, a restore, a blackout and a new receiver were right in one run each. The expiry of leases was not tried.

## One find, which v0.5.0 has too

With that firewall also between the cores, four commits of four took from 4.5 s to over 30 s. It spares the control connections, which are never idle.
By the code, `peer.watch` then takes a payload connection for working: the peer is heard, and a small batch has left the queue for the socket.
It should also count bytes that stay unacknowledged. `TestTheFirstCommitAfterAPauseIsOnTimeWhenAFirewallForgetsIdleFlows` is marked.

## The herd

`TestAHerdOnNearlyFullLinesIsOnTime` held seed 56 to 2,600 ms, and now judges seeds 40 to 69. Somebody who had not written that change checked it.

| code | late runs | over 2,600 ms | worst | seed 56 | seed 44 | old test | new test |
|---|---|---|---|---|---|---|---|
| daa1a262 | 14 | 4 | 4,592 | 2,410 | 1,492 | passes | passes |
| 52178828 | 15 | 3 | 4,510 | 2,691 | 1,099 | fails | passes |
| The same, pulling without its guards | 14 | 3 | 5,050 | 2,812 | 1,588 | fails | fails |
| The same, never pulling | 14 | 2 | 3,484 | 1,965 | 2,031 | fails | fails |

The mean worst wait rose by 46 ms from the first row to the second, with a standard error of 83. The last two rows fail by one seed each, which may be chance:
this case says little about pulls. No bound holds the number of late runs.
