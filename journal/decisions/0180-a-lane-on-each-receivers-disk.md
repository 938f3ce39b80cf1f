# A lane on each receiver's disk

## Problem

Only cores held more than seconds of history. A crowd that returned fed on itself and on far cores. In the trace of `power-returns.yaml`, the long
link was full for five seconds, and the slowest laggard gained nothing in the first four.

## Options

| option | reach at peak (41 MB/s) | memory |
| --- | --- | --- |
| Nothing: the cache | 2 to 9 s | |
| One lane in memory | 35 s, as the killed relays of `fleet-storm.yaml` need, take 360 MB | At night a minute is 61 MB, where 15 MiB are left under the 80 MiB |
| A thinner stripe in memory | 15 MiB hold a 90th of those 35 s | A laggard would need 90 neighbors, and a new parent at each stripe's edge |
| One lane on disk | 105 s in 1 GiB | An index of 80 bytes for each 256 KiB |

Only the last was built: the others fail by arithmetic. It needs no new message. A route already says from where on a node holds a lane, and with a spool that is further back.

Pieces that are read back stay out of the cache, and are released once sent. In the cache, one joiner would have taken each of its parents to 96 MiB.

## Figures

Simulated, on seeds that were not used to build it. `--diskless` is the other column.

| | without | with |
| --- | --- | --- |
| `power-returns`, seeds 101 to 106: catch-up | 10.5 to 15.9 s | 8.1 to 9.3 s |
| copies across regions | 3.3 to 5.0 | 2.1 to 2.5 |
| p99 | 154 to 175 ms | 162 to 169 ms, and once 221 |
| `fleet-model`, seed 101, warm-up of 10 s: the 80 killed relays | 20.0 s | 17.2 s |
| `scattered-laggards`, its own seed | 45.5 s, late by up to 18 s | 25.3 s, none late |
| the same, seeds 101 and 102, for 55 s | not run | 27.0 and 23.2 s, none late |

No run with a spool had a late pair. The 57 s of the killed relays had gone before, with the new choice of parents: the lines need 17.

On real processes, with 20 receivers at night and three builds side by side, twice: 8.4 and 8.9 CPU-s/GB without a spool, 8.8 and 8.9 with one in `/dev/shm`,
and 8.8 and 9.2 with one on the disk. The median peak of resident memory was 65 to 68 MiB in all six runs. The machine was busy with other work.

`power-returns.yaml` on real processes, on a machine that other work kept 81% busy, had no late pair and caught up in 14.8 s. At 93% busy it was late in other regions too, and says nothing of the design.

## What the simulator hid

At first a node stopped spooling whenever its share was under one lane. In the simulator only weak uplinks were. On real processes on a busy machine the estimate dips, above all
in the first seconds, and each dip left a gap that emptied the spool: so it went for most of 42 receivers, and laggards found hardly a spool nearby. Now the share must stay low for a minute, and until then only the offer pauses.
With the offer left on, one run of `lopsided` had a straggler of 7.8 s in place of 2.3; on eight other seeds it made no difference.
The figures above are from before that change. After it, seeds 301 to 303 of `power-returns` took 8.2 to 9.1 s. A real run cut down to 66 receivers and 14 s away
went from 12.0 to 7.8 s: one run each, on a machine over 90% busy.

`cores-return.yaml` has no receiver that is behind, so the spool does nothing for it. It was late in 3 of 12 real runs, all three on a machine over 90% busy, and each time from about 13 s on. The cause is not known.

## A wrong guess about the tail

One early seed had a p99 of 352 ms, which looked like the price of serving history. Its slow seconds were those after the cores' death, 17 s before anybody returned.

## What the spool alone did not mend

Six receivers return behind a link with one stream to spare, and their lines need 5 s. Five took 5.3 s. The sixth kept two lanes on the far core for 19 s, beside
spools at an eighth of the price: a lane that imports gave way only to a route with an earlier entry into the zone, which says nothing of history that is in hand.
Now it also gives way to a route that is well ahead of it. On six new seeds the crowd takes 5.7 to 6.4 s, where it took 12 to 29 s on six others, and 27 to 40 s without spools.
