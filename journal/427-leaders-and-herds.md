# Leaders that change, and herds

K66, found by the simulator and in the lab. **One part of three is mended.** No fix was tried for the others.

- **Hosts that stall:** mended in [entry 155](155-patience-follows-stalls.md), and held by `TestPatienceFollowsStallsThatRecur`.
- **Queues of 15 ms:** open. A region returns, its catching up fills the lines, and they drop statuses too. Six seeds had 14 changes of leader and a gap of up to 1.2 s; f31d17d had 15, and 0.6 s.
  Test: `TestARegionThatReturnsOverShallowQueuesChangesNoLeader`, expected to fail.
- **herd.yaml:** open. Simulated whole, it is just on time at 1.8 s, and 79% of the receivers move at once, for a target of 25%. With 60 receivers it is 67%, against 55% at f31d17d.
  Every parent looks slow at the same moment. The test holds that share, since only real runs have been late: `TestFewReceiversMoveAtOnceWhenAllUplinksNarrow`, expected to fail.
