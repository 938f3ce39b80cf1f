# Large commands, and fleets behind NAT

K65, found by the independent checks and the simulator. **Open,** but for the receiver that was stuck, which [entry 581](0581-every-link-was-taken.md) mended.

large-commands.yaml is on time, also while a quarter of its relays die three times: at most 1.7 s on four seeds. Wide draw 182 has commands of 1 MiB, and waits 2.2 s, against 2.9 s at f31d17d. 91% of that lag is a burst on one uplink.

With 1,000 receivers of which 90% cannot be dialed, the 80 busiest relays are killed. Up to the end of the load the worst wait is 3.9 s, as at f31d17d.
**Run on, the case is worse than was known:** waits reach 7.4 s, and a receiver is still stuck after two minutes. Earlier runs had stopped at the first violation. The same case with 750 receivers is just on time, at 1.9 s.
The likely cause is that the few nodes which can still be dialed have their 128 links, and refuse one more even to a receiver that has none.

Tests: `TestTheLargestCommandsAreOnTimeOnThinUplinks` and `TestALargeFleetThatFewCanDialIsOnTime`, expected to fail.
