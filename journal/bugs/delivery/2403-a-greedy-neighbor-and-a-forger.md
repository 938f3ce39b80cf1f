# A greedy neighbor, and a forger of parcels (S6, S9)

**Found by** models, in a test of gossip ([1171](../../measurements/1171-what-late-draws-have-in-common.md)) and a reading of the transport.

## Many subscriptions

A neighbor with 200 subscriptions left a laggard a tenth of what a core sent. Each subscription had a turn, and a child that reports no queue gets the largest window, while an honest one gives way to the queue that this makes.

A child with more than eight feeds now has one turn. While another laggard gives way, it has no more under way than the whole uplink carries in a round trip.

| the laggard's share of the line, in % | blocks of 200 KiB | of 2 MiB |
| --- | --- | --- |
| Fair turns alone | 13 | 9 |
| And the bound, while the other meets a queue | 20 | 14 |
| **And the bound, for 2 s after the other gave way** | 54 | 28 |

Turns did nearly nothing, since a core never holds pieces back for its uplink. So four subscriptions did as much harm, and left 13%. The bound therefore also holds for a child
whose Acks are overdue and tell of no queue. Test: `TestANeighborWithManySubscriptionsDoesNotStarveALaggard`.

## Parcels

A bad piece in a parcel only ended the connection, because a third node that has the key, and sits on the link, may have changed it. But such a node can as well drop the link's packets.
So the neighbor is now avoided for the same minute as one that is shunned, and only the blame is left out. Test: `TestAForgerOfParcelsCannotCallAgainForAWhile`.

A shun goes by name and address together, since many machines may share a name. A forger that claims another address is heard again. It can then do what one that withholds can, and no more: nothing unsigned is delivered.

The row's other two points break no promise. A relay that picks a weak key exposes pieces that it could publish anyway. An eavesdropper who matches a piece on two links learns the route, which sizes and times show too.
docs/security.md says both.
