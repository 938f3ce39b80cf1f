# A herd with no room

**The problem.** With 993 real receivers, fleet-herd.yaml had a p99 of 823 ms. The median receiver fell 0.4 s behind, and stayed there until the lines widened.

**The fleet was full.** Its stream is 47 Mbit/s on the wire, so a line of 70 carries 5.96 lanes: five whole ones. A region's 265 relays can then feed 1,325 lanes, and it takes 1,324.
The simulator's stream is a tenth smaller, so six fitted. With commands of 144 bytes and noisy hosts it shows the real course. Every relay's estimate and load, printed beside the truth, gave three causes.

1. **Relays near the cores fed 7 to 9 lanes** before the fault, where the share is 5.6. They were overloaded first, and all below them inherited the backlog. Five lanes on a line of six make up 0.2 s a second.
2. **Full relays believed in 106 to 112% of their lines,** and so kept a sixth child. One piece's time is not that exact, and a calm relay claims 1.3 times its load.
3. **The fifth whose lines had grown did not find that out.**

## What each change gains

All figures are simulated, for one narrowing of 4.5 s, on fresh seeds. They are geometric means of the wait that 0.2 s of all pairs exceed, which is one event's part of the files' p99. No real run has these changes yet.

| ms | like fleet-herd, 160 receivers, 18 seeds | like herd, 66 receivers, 33 seeds |
| --- | --- | --- |
| Before | 722 | 268 |
| A steeper charge for load, and twice the charge for depth | 629 | 191 |
| A gauge: what a full line was handed, over the time between two arrivals | 632 | 260 |
| **Both** | 595 | 190 |

So fleet-herd still **misses** its 300 ms. Told every true uplink after 250 ms, one seed had a p99 of 328.
A short storm has a p99 of 66.3 for 66.6, and a small fleet-model 118 for 114. The busiest core sends 2.9 and 2.7 copies, for 2.5. Of 190 wide draws 19 are late, before and after; of 58 hard ones 20, for 17.

## What lost

The switches are in the commit "Keep the switches that were tried on herds".

| tried | result |
| --- | --- |
| **Weak nodes time their lines when their path changes** | 11% off the p99, but 39% on the worst wait. When the fault ends they are thin again, with four children each. The promise comes first |
| A leaf that was shed gets only what the uplink has left | 4 to 9% in each of five trials. It was not tested in time, and is the first thing to take up |
| The charge for load times five, with no earlier knee | No better, and a busy neighbor costs more than another zone |
| A charge for each hop for leaves too | 15% worse |
| Serving relays first; a floor of 1.15 times the load; less or more room; a flat target for queues | Within the noise, or 3% |

**Wrong guess.** I took the third cause for the one to remove.

## A thin line that seemed wide

The new prices drew another run of the test of thin uplinks, and it failed. So had 3 of 50 seeds before. Over a thin line the statuses make a link seem long, so a train seems to take no time, and the estimate leaps eightfold.
Allowing for the statuses' time mended that, but slowed every start: wide draw 300103 was late on 6 seeds of 21, for none of 19. Now the next train can undo a leap. The longest queue of 50 seeds is 251 ms, for 1,598.

## Catching up

Nothing was changed. In the real fleet-morning the busiest machine was 82% busy, and up to 20% was stolen. Full lines would need about 1.2 times what a typical machine has, so processors probably set its 17.5 s.
A simulated crowd of 70 on ample hosts takes 12.2 s. Twice the queue for history on short links takes 5% off that, and adds 12% to a brownout's worst wait.
A charge for depth or more for pace, and moves for the hindmost lane, gained nothing.

## Left open

Ordeal 6 was late by 0.36 s in one run with these changes. An importer's only far neighbor had a line of 0.6 lanes, and believed in 1.5, since one child alone never cuts an estimate.
The importer had no link to a core for over a second. Why not was not traced. A later change draws another run, which is on time.
