# Floors in bytes are seconds on a thin line

[1171](../measurements/1171-what-late-draws-have-in-common.md) put late draws down to large commands and short hosts. I followed the slowest lane of about 60 late runs up to its core, for the 2 s before each was late. All figures are simulated.

## What the traces show

| cause | example | mended |
| --- | --- | --- |
| A window's floor was 64 KiB on any line | Draw 9102767: an uplink of 27 KB/s gets a child, and is jammed for 2.4 s. Its own requests wait too, so it loses every parent | Yes |
| Each link has a floor, and nothing bounded their sum | 9102152: in a burst, one child of a relay waits 0.5 s and another 0.8 | Partly |
| Cores heard of a short host with the next heartbeat, and counted a leaf's like a relay's | 9100808: blocks grow 2 s after the load steps up | Yes |
| A lane took itself for choked since its parent's other lanes were as late | 9102579: it stays 2 s with a slow parent | Yes |
| A move for a price in mid-burst sends all that is under way again | 182 | Yes |
| A core times its line against narrower ones | 9101548: it finds a fourteenth of the truth, and refuses children | No |
| A weak node imports for a zone of strong ones | 9102521, 9102745 | No |
| Statuses and contacts fill a thin link at a start | 9101117: 71% of its bytes | No |

## What each gains

The figure is the change of the worst wait's geometric mean, on 116 or 141 draws that had been late or nearly so, run with other random choices. Its standard error is 2 to 5 points, so only the first two rows are beyond doubt.

| change | gain | against |
| --- | --- | --- |
| The floor, and the bytes for each Ack, go by the stream's rate | 16% | Nothing else |
| A relay hands its uplink only 30 to 40 ms at once | 12% | Nothing else. With the floor, 14% for both |
| Cores hear of a short host at once, and weigh it by its load | 6%; 3% | Those two; all others |
| No move for a price while pieces queue | 5%; 7%, on draw 182 | Nothing else; all others |
| A choke is judged by other parents' lanes | 1% | Most others |
| All five | 15%, and 53 late for 69 | |

A floor by the stream alone slowed the start of history in an idle stream, so it is also at least 10 ms of the two uplinks.

## What did not

- **Oldest piece first** on the uplink did no better than turns (57 late for 51). That was my first guess.
- **A pace that probes above the capacity** doubled draw 182's late runs. Pacing the cores lost 7% there, since their capacity is often far too low.
- **A limit on a swamped host's children** gained 5 to 7%. But in a crowd on busy hosts the zone's cores then fell up to 674 ms behind, for 190 without. It is in "Try a limit on the children of a swamped host".
- Within the noise: the stream's rate passed down each lane, its peak remembered, a later switch to catching up, longer timeouts after a large block, larger parts, a price for a burst's time, and a smaller window for fresh pieces. Keeping weak nodes from relaying lost 7%, and so did doubling a core's timings.

## Draw 182 is still narrow

Four commands of 1 MiB commit from 8.59 to 9.86 s, beside 1 MB/s of small ones: 5.4 MB, or 1.35 MB a lane. Uplinks carry 1.93 MB/s, so each lane that a relay feeds costs it 0.7 s.
With four lanes the last piece leaves 1.5 s after its commit, and with five 2.2 s. The far zone's three receivers need eight lanes among them, so it can be done, but only with nearly even trees.

Of its 30 seeds of arrivals, all 28 that `Feasible` accepts are on time, its own too, and the test requires that. But with its own arrivals and other random choices, 24 runs of 96 were still late, for 40 without these changes. So a harmless change can turn that seed.

No late draw was shown to be beyond every protocol.
