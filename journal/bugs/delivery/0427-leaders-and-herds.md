# Leaders that change, and herds

K66, found by the simulator and in the lab. **One part of three is mended.**

- **Hosts that stall:** mended in [entry 155](../../decisions/0155-patience-follows-stalls.md), and held by `TestPatienceFollowsStallsThatRecur`.
- **Queues of 15 ms:** open. A region returns, its catching up fills the lines, and they drop statuses too. Six seeds had 14 changes of leader and a gap of up to 1.2 s; f31d17d had 15, and 0.6 s.
  Test: `TestARegionThatReturnsOverShallowQueuesChangesNoLeader`, expected to fail.
- **herd.yaml:** open. Simulated whole, it is just on time at 1.8 s, and 79% of the receivers move at once, for a target of 25%. With 60 receivers it is 67%, against 55% at f31d17d.
  Every parent looks slow at the same moment. The test holds that share, since only real runs have been late: `TestFewReceiversMoveAtOnceWhenAllUplinksNarrow`, expected to fail.

## What was tried for short queues

A late core's window goes by the standing queue, and aims at 12.5 ms. A line that drops at 15 ms hardly ever shows that, so the window grew to twice what the line holds. Figures are of 30 seeds from 101, and of 10 from 201 for a wide line that loses 2% at random.

| rule | seeds that fail | takeovers | longest gap | mean catch-up on the lossy line |
| --- | --- | --- | --- | --- |
| Today's | 22 | 67 | 3.4 s | 0.7 s |
| A block that comes a round trip late holds the window to the rate that arrives | 7 | 11 | 0.8 s | 3.9 s, and some never |
| The same, only while the parent's statuses meet a queue too | 9 | 20 | 0.8 s | 0.9 s |

Neither was kept. The first makes another case worse. The second leaves two causes: the first windows overrun the line before any block has come, and late cores then pull megabytes of batches at once, under no window.
It would also take a stall of the host for a loss, which this simulator cannot judge.
