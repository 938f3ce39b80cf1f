# Late deliveries that stay open

A model went through the late rows that the entries before this one do not fix. All figures are simulated. **Nothing was rerun on many machines.**

## Fresh fleets (D4, D5)

Of the first 300 ordinary draws from 700,000 on, 14 were late. None of the fixes aimed at them, and the rate is about as before.

| where the lag grew most | draws |
| --- | --- |
| A link between regions | 700363, 700414, 700539, 700689, 700714 |
| A burst on an uplink | 700511, 700653, 701017, 701170 |
| A stalled host | 700799, 701240 |
| No parent; a late core; too many children | 700534; 700898; 701205 |

All five of the largest group are on time once the zones are named, with worst waits of 0.1 to 1.1 s. In the two that were read, regions lie 10 to 38 ms apart and are up to 17 ms wide,
so round trips hardly tell them apart, and dozens of lanes cross one link. A fix must find a shared link by its queue. None was tried.
700414, 700539 and 701205 are also on time with ample processors. Without, 700539 waits 9.8 s.

## The other rows

| row | what was learned |
| --- | --- |
| D1 | It now shows with 160 receivers on shared hosts that stall: one seed of five, 2.1 s, below a relay with too many children. `TestAHerdOnNearlyFullLinesIsOnTime` |
| D16 | A crowd on shared hosts of 1.6 processors was late on two seeds of five, and on none with 2.2. `TestACrowdThatReturnsToSharedHostsMakesNobodyLate` has the one that is late after the return. Its largest cause is a late core, so it is a like case and not the same |
| D14 | Ordeal 6 was on time on 15 other seeds, with up to 1.7 s. No test shows it |
| D13 | Not reproduced, so no test shows it. The real gaps, of 8.5 and 10.8 s, are near the 8 s after which a silent link ends. [Heartbeats that never left](2405-a-relay-that-told-only-its-children.md) would fit, but that is a guess |
| D8 | 2 of 92 feasible fresh seeds of draw 182 were late, on a trial version |
| D6, D9, D15 | Nothing was tried |

## The tests (C19, C20, F8)

The marked tests searched up to 300 seeds for a late run. Each now runs one seed, which must be feasible, and bounds its worst wait. That of full lines keeps its search, in which every run is bounded.
The four seeds of draw 200016 that must be on time are back, and so is the limit of six late runs among the 30 with the largest commands. No other test bounds a share of late seeds, which would take hundreds of runs.

The search in draw 380 had ended at a seed whose uplinks carry 0.88 of what they must, and so showed no defect. Draw 701205 has its place.

**A redraw fails CI more often than not.** Two first versions of these fixes added a byte to each Ack, and so changed every run. One was late in chaos 192 and draw 182, which are S7 and D8. The other was
51 ms late in `TestMostOfARegionReturnsAndNobodyIsLate`, which was not traced, and broke a bound on a core's copies that 2 of 20 seeds break with or without it. The fixes now leave a run as it was until their case arises.

## Rows that break no promise

**D18.** A receiver that reaches no core follows a rollback 3 s late. A rollback is an operator putting old disks back, which undoes committed commands and so is outside the promises.
The receiver must wait, or a neighbor that replays old ticks could take it into an undone history. It skips and invents nothing meanwhile.

**D19.** Random tuning changes the leader 30 times a second. The brief allows forced settings to slow the system down, and asks only that the order holds, which it did.

**O10.** That systemd, a pod, NFS and Amazon's S3 were never run is missing evidence, and no failure. The manual says so of all but NFS.
