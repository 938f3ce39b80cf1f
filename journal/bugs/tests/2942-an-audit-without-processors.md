# An audit without processors

**Found by** a run of CI on a busy machine, in which `TestPromisesHoldInAFleet` failed. Its output was not kept.

A model ran it on crowded processors. No run broke a promise of order or durability.

| processors, shared with other work | result |
| --- | --- |
| One, two runs | No recovery within 90 s, [as known](../clients/0607-a-storm-of-handshakes.md) |
| Three | After 300 s, a core that had lost its disk was at index 97,000 of 120,000 when its 90 s ended, and still moving. One snapshot had been acknowledged |
| Three, with the longer wait below | Passed in 463 s, with recoveries of over 80 s. Three snapshots were acknowledged |

**Cause.** Its 22 nodes fill three processors. The load goes by the clock, so a slow run has a longer log, which each empty disk must fetch.
The limits stay. On four busy processors it passed in 130 s, so it needs about that many.

**A second way to fail** was close. A run must have a snapshot acknowledged, and each publication got 3 s at most.
For a while those waited for 45 s until one had succeeded. A second reader, a model, showed that this was looser: a build whose every publication
takes over 3 s would pass, and fewer publications meet a fault. Making only a run's first publication patient had the same hole, as a third reader showed
with such a build. So the 3 s are back for all. Three runs on a busy machine then had 3, 5 and 6 snapshots: a run can still have none by chance.

**On two processors,** `go test ./...` took 50 minutes, and only the audit failed: `TestPromisesHoldInAFleet` and `TestPromisesHoldThroughFaults`, each by such a core.
With the audit alone on them, only the first failed. It fails so in v0.4.0 too, which ran beside `cmd/tidewater`. One run each. This stays open, since more time would be a looser test.
A run that gives up reads no more, so it also calls its last acknowledged commands lost. Those that I looked at were acknowledged as it ended.
