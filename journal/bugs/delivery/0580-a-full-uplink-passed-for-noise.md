# A full uplink passed for noise

K63, found by the simulator's sweep, and [worse than at f31d17d](0423-staying-behind-after-an-overload.md). **That regression is mended. Recovery is still slower than the sweep allows.** All figures are simulated.

## Cause

Gossip was rebuilt in one commit, a658ddf, so there was nothing to bisect. With each node told its true uplink, all 16 runs of a small sweep recovered, so the fault lay in [the estimate](../../decisions/0144-uplinks-and-windows.md).

| fault | trace | fix |
| --- | --- | --- |
| Noise was taken from all round trips, also those that waited behind pieces. It earns larger windows and the benefit of the doubt, so a full uplink drew more children | A relay that could carry 6 lanes fed 8, read 120 ms of noise, and offered 14 | Noise comes from idle links |
| That doubt outlasted the proof against it | A child lost ground at 47% of the stream's pace, under a relay that said it had room | A full uplink that falls behind its load loses the doubt |
| Cores took their children's full downlinks for their own uplinks, kept 1.5 streams of that for agreement, and shed the roots of the trees | Cores of 25 MB/s believed in 2 to 5 | A core goes by pieces only while it falls behind, and not where the child's other parents meet a queue too |
| A core's trains timed its receivers' hosts | Cores of 250 MB/s believed in 85 after a shortage of processors | One that seems nearly full times itself against its zone's cores |

The last was traced when the first three turned `TestAShortageOfProcessorTimeEndsWithItsCause` red. That case failed on 6 of 40 seeds before, and 0 of 16 unused ones now.

## Unused seeds

Lines carry a tenth of the stream for 1 or 3 s. Each cell is the runs of 8 that recover, and their seconds.

| load, length | least | f31d17d | 45f6adb | now |
| --- | --- | --- | --- | --- |
| 70%, 1 s | 2.1 | 8; 10 to 15 | 4; 13 to 19 | 8; 6 to 7 |
| 70%, 3 s | 6.3 | 8; 16 to 22 | 4; 33 to 37 | 8; 10 to 14 |
| 85%, 1 s | 5.1 | 5; 28 to 35 | 0 | 8; 16 to 21 |
| 85%, 3 s | 15.3 | 6; 50 to 65 | 0 | 7; 31 to 47 |

| late runs | 45f6adb | now |
| --- | --- | --- |
| 800 chaos seeds from 910001 | 0, and 23 with a wait over 1 s | 0, and 26 |
| 48 ordeals from 910001 | 2 | the same 2 |
| 120 ordinary draws from 910001 | 8 | **13** |
| 280 ordinary draws from 920001 | 22 | 21 |

So ordinary fleets gain nothing, and may lose a little. On real processes only smoke.yaml was run, which kept all promises, and no large fleet on busy hosts, where the doubt was first needed. Idle links should show a busy host's noise as well.

Three marked cases began to pass on their own seeds. Those seeds must now be on time, and another seed of each carries the mark, since none is mended.

| case | late seeds before | now |
| --- | --- | --- |
| Two liars behind a long link | 7 of 128 | 2 |
| Wide draw 182 | About 6 of 30 | About 5 |
| Wide draw 300103 | 6 of 8, at worst 9.8 s | 6, at worst **23.5 s** |
| Wide draw 380, which stays marked | 6 of 7, at worst 5.6 s | 6, at worst 6.2 s |

## What lost

| option | result |
| --- | --- |
| No doubt at all | No recovery at 85%, and fewer at 70% |
| Bound the noise by what hosts say of their timers | Recovers, but the longest wait of chaos seeds rose from 212 to 228 ms on average |
| Cores ignore slow pieces, or have a train confirm them | Recovers, but cores whose uplinks do narrow made deliveries late in 2 of 8 runs or more |
| The cores' two rules for relays too | herd.yaml's p99 rose from about 200 to 320 ms |
| Cores always time themselves against cores | They fed up to 6.2 copies at night, where 3.5 are allowed |
| A charge for load on laggards, equal shares, less lead between lanes, no hand-over | No gain |

## Left

In the runs that still fail, a receiver meets about 20 ms of queue under every parent. It takes that for its own line, and stays while it loses ground.

Tests: `TestOnlyNoiseOnIdleLinksEarnsTheBenefitOfTheDoubt`, `TestAnUplinkThatFallsBehindItsLoadLosesTheBenefitOfTheDoubt` and `TestASourceTakesSlowPiecesForItsOwnOnlyIfItFallsBehindAlone`.
`TestAFleetRecoversFromAShortageOfItsLines` now requires a recovery at 70 and 85%, and is expected to fail only on its speed and at 95%.
