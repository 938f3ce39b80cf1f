# Turns for laggards

K53, found by [reading the gossip](0428-a-hostile-neighbor.md). **Open.** A neighbor that reports no queue gets the largest window, and a laggard beside it gets 12% of the uplink, or 6% with blocks of 2 MiB. It should get a sixth.

| tried | the laggard's two shares | why it was not kept |
| --- | --- | --- |
| Go by the time that an Ack takes, where that is over 100 ms and four times the queue that the child reports | 49% and 21% | That time is corrected by the Ack's own stamp. With a forged stamp the shares are 12% and 6% again |
| No window for history while the uplink's backlog is over 50 ms | 49% and 34%, also with a forged stamp | The backlog follows the estimate of the uplink. A lone laggard on a long link then took 50 s where 3 are allowed (`TestTwoMegabytesOfTinyBlocksCrossALongLinkInThreeSeconds`) |
| The same, but only for a child that has more under way than another laggard | 13% and 6% | No gain. Probably the backlog, which is a model, drains away while the real queue stands |

A fix needs a measure of the uplink's queue that no child has a say in. To go by another laggard's report would let that one throttle the rest.

Test: `TestANeighborWithManySubscriptionsDoesNotStarveALaggard`, expected to fail.
