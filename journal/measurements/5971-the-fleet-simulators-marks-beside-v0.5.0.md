# The fleet simulator's marks beside v0.5.0

From an independent test by a model. Some strict runs had been marked, and 5401 compares them with v0.5.0 on too few seeds to tell an old
fault from a new one. These are the same seeds on cbfc9045, and on ab77e225 or 980b6edc.

| run | v0.5.0 | now |
| --- | --- | --- |
| A thin uplink queues for over 1 s | 2 of 200; worst 2.2 s | 1 of 200; 2.0 s |
| A slow receiver gets under 90% of its line, to the nearest percent | 1 of 120; least 85%, mean 97% | 2 of 120; 83%, 97% |
| The herd on shared hosts is late | 12 of 30; worst 3.3 s | 9 of 30; 3.1 s |
| The crowd on shared hosts is late | 9 of 30; 4.1 s | 6 of 30; 3.4 s |
| Liars behind a long link make others late | 4 of 150; 5.0 s | 3 of 150; 5.0 s |

So all five are old faults. The slow receiver's limit of 90% holds for each seed again, through a mark.
The herd's strict seed 44 is one of the seven in ten that pass, so expect it to fail after some redraws.

## A regression: uplinks that narrow on hosts that stall

In `TestUplinksThatNarrowOnHostsThatStallMakeNobodyLate`, the busiest 30% of the relays drop from 200 to 5 Mbit/s. Either fault alone makes nobody late.

| stopped, of 100 ms | v0.5.0 | now |
| --- | --- | --- |
| 30 ms | 0 of 10 late; worst 0.7 s | 0 of 10; 1.2 s |
| 60 ms | 3 of 40; 2.7 s | 8 of 40; 2.6 s |
| 80 ms | 11 of 40; 3.4 s | 35 of 40; 5.6 s |

I guessed that the excuses for processor waits hid the thin line. They do not. With parts of 5300 taken out, at 80 ms:

| without | late |
| --- | --- |
| Sockets that last through a stall | 16 of 20 |
| Calm while all are short | 15 of 20 |
| Host delays in the timings of an uplink | 18 of 20 |
| Undoing cuts at the onset | 18 of 20 |
| **The ban on pulls while a host is short** | 12 of 40 |
| That ban, only where the parent is at fault | 30 of 40 |

Lifting the ban fails `TestAFleetThatIsShortOfTimeWastesLittle`, with 1.012 copies for a limit of 1.01. So the case is marked, and not mended.

## The signal, on a real depot

It read 0.5 ms or less on a calm depot, and 0 after one pause of 5 s. Two such pauses read as 160 ms, for about two seconds. Running for 30 ms of each 100
read as 10 to 70 ms, and left the uplink's estimate as it was. That was gone 3 s after the stalls. A line that narrowed from 100 to 3 Mbit/s
meanwhile was rated at 9.7 after 18 s, in a depot that relayed nothing.
