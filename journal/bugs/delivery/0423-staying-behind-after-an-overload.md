# Staying behind after an overload

K63, found by the simulator's sweep. **Mended for processors. Open for lines.** The figures here are of 45f6adb: [entry 580](0580-a-full-uplink-passed-for-noise.md) found why those were worse than at f31d17d, and mended that.

| points that recover, of 9 | f31d17d | now |
| --- | --- | --- |
| Processors, at 95% | One was run, and did not | 9, all in time |
| Lines, at 85% | 7, none in time | **0** |
| Lines, at 70% | 9, by [entry 106](../../measurements/0106-what-is-still-late.md) | **5**, none in time |

The gossip did that, and not the simulator. `lines/load=0.70/depth=0.10/for=3s` needs at least 6.3 s. f31d17d's gossip takes 23.6 s, or 18.1 s on today's model of a line. Today's has not recovered after 39 s on either model,
nor without spools, nor with named zones. Blocks of 160 KiB do not help at 85%.

Copies are not the cause: laggards take in 1.02 times what they deliver. Most receivers gain on the stream, while the last go on losing ground for 17 s, and the fleet makes about 20 moves a second.

Six rules were changed in turn, on the three deepest points at 70%, of which one recovers as it is. Only without `atOwnLimit` did all three: in 20, 27 and 35 s, which is still far too slow.
That rule keeps a lane with its parent while the node's own line seems to be the limit, and a receiver that really is too slow needs it, so it stays.
Without `staysCalm` or without shedding two recover, and without the pause on a jammed uplink one. With a lower `gainingPace`, or free imports, none does.

Test: `TestAFleetRecoversFromAShortageOfItsLines`, expected to fail.
