# A second connection on a long link

## The problem

Two regions, 110 and 150 ms from the cores, return from a partition of 8 s at 40,000 commands a second. They must catch up in 10.5 s, and took 10.6 on average over 15 seeds.
A connection carries 3 MB in a round trip, which over 150 ms is half of that stream. So a lane that had a connection to itself could at best double its pace, and two lanes on one made up nothing.
[Earlier mends](0145-laggards.md) tried to give each lane its own connection by choosing parents, which took rules for crowding, relief and handing over.

## Options

All are switches in 560c078. The figures are the simulator's.

| option | mean catch-up, s | |
| --- | --- | --- |
| As it was | 10.6; 9 of 15 seeds over the limit | |
| Children bid against the importer (`bid`) | no gain | The limit is the connection, whoever holds it |
| Forget calls that began during the cut (`healed`) | 10.5 | No gain once there were two connections |
| Larger socket buffers | not built | They are the host's setting, and the lab's model of a connection is part of the scenarios |
| **A twin connection** | **8.1; 0 of 16** | On six unused seeds: 7.9 with it, 10.9 without |

With the twin, the rule that had a laggard hand its long link over to a child gained nothing, and is gone.

## How it works, and why so

Lanes are not tied to connections, since one lane alone may need both. Pieces take the two in turn by bytes, and the addressee puts them back in order. So subscriptions, Acks and windows still see one link.
The twin's `Hello` names a random key that only the neighbor was told, so no third node can attach itself.

## What went wrong

- **A twin that a firewall forgets stalled the link for good.** Statuses went on over the first connection. Timing the Ack at the parent took 2.3 s, since it needed a later Status.
  The child knows sooner: a piece has waited too long for the one before it.
- **A failed call to a seed was taken for the twin's.** The twin's connection then passed for a new link, and both ends gave up the working one for it. Any late dial could do that, and is now closed unused.
  On 570 runs of hard chaos scenarios that took the late ones from 16 to 11.
- **A liar could fill the room for early pieces,** and the honest link was the one that lost its order: a lag of 5 s and rising. [The independent check](../measurements/0193-the-fifth-independent-check.md) found it. The link that holds most now gives way.
- **A twin whose close was lost** stayed in use at the end that was called, which refused a new one. The check found that by reading, and a test then showed a stall for good. A second twin now ends the link.

Two connections do not help enough against loss: 40,000 commands a second over 200 ms with 0.3% lost have a p99 of 6 s, where it was 11.
