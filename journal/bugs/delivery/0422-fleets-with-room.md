# Fleets with room that are late

K62, found by the simulator's wide draws. **Open.** No fix was tried; entries [143](../../decisions/0143-zones-and-parents.md) and [149](../../measurements/0149-each-change-by-itself.md) have the earlier tries.

Of `--wide 200001 --draws 60`, 12 are late, and 11 at f31d17d. `--why` names a link between regions in 7 and an uplink in 3. Ten are late within 4.1 s of the warm-up's end.
Of `--wide 700001 --draws 40 --ordinary`, 3 are late.

| case | worst wait, s | at f31d17d | where the lag grew |
| --- | --- | --- | --- |
| 300103, no fault | 2.3 | 16.2 | A lane with no parent |
| 200016, a tenfold step | 9.2 | 5.9 | A link between regions |
| 200029, a cold start | 6.0 | 3.5 | An uplink with too many children |
| 176, a round trip of 568 ms | 6.3 | 5.4 | No parent at first. Then three receivers fill the link with nearly two copies |
| 40 MB/s over 200 ms that lose 0.3% | 5.1 | 6.8 | The long hop, which is idle |

A run of `fleetsim` that has a violation stops before the last deliveries, so the figures of f31d17d may be too low.

The three ordinary draws, 700036, 700043 and 700106, are on time in f31d17d's simulator. That cut 50 blocks a second, whatever the cores would have done. With such blocks today's gossip is on time in the last two.
700036 is late either way, at 4.0 s against 1.0.

Tests: `TestFleetsWithRoomToSpareAreOnTime` and `TestThePeakCrossesALongLinkThatLosesPackets`, expected to fail.
