# A crowd at full size

**The problem.** With 993 real receivers, fleet-morning.yaml was still late by 5.4 s after [961](../decisions/0961-a-zone-that-floods-its-link.md) and [1060](../decisions/1060-why-real-zones-flooded.md). Both links to the west filled, and its cores fell 6 s behind.
The simulator had been run on crowds of 130 at most, on hosts of their own. With 331 in the west and `--per-host 32 --host-processors 2.2 --stall 20ms --stall-every 200ms --noise 1ms` it was late too, with the cores 1.5 to 2.4 s behind.
Figures below are simulated unless they are called real. The switches are in "Keep the switches that were tried on crowds and late draws".

A trace of every lane showed four causes.

1. **The crowd took the live stream first.** A restarted receiver followed it until its reader opened, and for a second or two more. So 928 lanes fell on 99 survivors, and a core with room for 12 had 175. The survivors were shed, and imported.
   Now a node follows nothing in the second after its first link, unless a reader asks.
2. **It took its own zone for far.** On a busy host the best of three round trips is 4 to 15 ms, where 4.3 is the border. A lane under such a parent counted as an import, and so could go abroad without a turn.
   The border now grows with the noise, and a move from a short link to a long one takes a turn.
3. **History kept a queue on the link.** The excuse for lost packets let its window keep 50 to 90 ms, and at one piece for each importer it could not shrink further. The cores' share of a link falls with the number of busy connections.
   History now gets that excuse only on a link that has widened, and between zones it rests for eight times the queue that it meets.
4. **Dead children were fed** with up to 2 MB each, and counted as load for 8 s. That was also why the crowd behind a link of two streams was late on one seed in five, mostly 3 s after the kill and not at the return.

## What each gains

A percentage is from a regression over runs with random halves of the switches. Its standard error is 7 points.

| change | on | gain |
| --- | --- | --- |
| No live stream in the first second | 331, one seed | Cores' lag 1,495 to 174 ms; worst wait 3,035 to 1,255 |
| Then the border, and the turn | the same | Cores' lag 174 to 64; copies across regions 3.05 to 2.40 |
| A silent child is not fed | 36 behind two streams | Worst wait, 46% |
| The same for children in the zone | 150; 30 other crowds | The p99 after the kill, 115 and 131 ms |
| History rests | 36 without spools | Worst wait, 25%. With 150, 0.9 copies fewer across regions |
| No excuse for history | the same | Worst wait, 19% |
| A turn that grows with the laggards around | 150 | 0.6 copies fewer |
| A laggard's supply is bounded by the relay's limit | 14 that catch up 35 s of depot-storm with no load | 18.9 to 12.3 s. Their lines allow 11.5 |

Together: of 7 seeds with 331, none was late. The worst waits were 1.0 to 1.5 s, the cores lagged by 39 to 74 ms, and catching up took 13 s. With 150, 1 of 14 was late, where laggards took all the time of a host that they shared with a live relay.

One run with 993 real receivers then had no late pair, and a p99 of 163 ms for 1,466. Catching up took 17.5 s for 28, where the scenario asks for 12.

**No gain:** no floor for history's window; slower growth of it; shedding laggards first; a turn before asking a full parent; more requests for statuses; dialing sooner under a slow parent.

**Wrong guess.** I first had all of history rest on any queue. A receiver whose own line is too slow then used 53 to 64% of it. A queue that the child's other parents meet too is in nobody's way.

## A jammed uplink

Ordeal 6 was late on 3 seeds of 7. A second after a relay's uplink had narrowed twentyfold, it believed in six to nine times the truth, and drew new children.
The ledger ([1070](../decisions/1070-a-ledger-for-the-uplink.md)) gives the highest rate since any moment, and that includes the time before the fault. But a piece that took over 150 ms shows that the line was busy throughout, so what was acknowledged meanwhile is all that it carries.
That took the worst wait from 1,960 to 1,422 ms. Not asking a neighbor behind one's own overdue pieces took it to 1,307. Telling of the children's queue, and refusing new ones, gained nothing on top.
Four wide draws with such a fault stay late in 19 runs of 28, for 23: what is in a socket cannot be taken back.
