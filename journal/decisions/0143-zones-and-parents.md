# Zones and parents

Parent choice was a sum of about 50 terms, and a queue on a link between regions caused half of the late draws.

## The design

A parent is chosen in order: it must be fed, then have room, then lie in the node's zone, and only then be cheap. A zone is named, or inferred from round trips. A parent sheds the children
that it cannot carry. Tolls, heirs and turns are gone.

Late draws of `--wide 200001 --draws 300`, which were also used to build it: 75 to 50 with zones named, and 30 to 24 of the ordinary ones. On unused seeds, 19 of 200 ordinary draws were late, and 4 stayed late (58660c9).
The targets, none and 5%, are missed. The causes seen are close regions without names, hosts short of processor time, the control traffic of thin streams, and bursts of 1 MiB commands.

| tried | late draws | kept |
| --- | --- | --- |
| A ceiling from the children's debt | 54, against 57 | No |
| Waiting for a turn to import | 54, against 44 without | No |
| Probing all neighbors at each canvass | No gain | Only for an orphan with no candidate: the firewall test failed on 4 of 80 seeds, against 6 |
| Shedding | 50, against 57 | Yes |
| A limit by share, and strong importers first | 4 of 3,200 chaos seeds, against 15 | Yes |

The losers were tried as switches in unfinished commits, and have no commit of their own.

## Wrong guesses

The order was meant to make gossip smaller. It is larger than before, and the target of 3,600 lines is missed by far. Many constants were set while looking at the simulator's tests.
Not every term has been taken out in turn.
