# After the leader's pause, and what is left above the floor

## Problem

For [3 to 6 s after the leader's pause](0093-the-waits-before-a-block.md) commits were slow. A [virtual](0154-history-gives-way.md) trace of depot-storm.yaml showed why. The paused core's clock had stood still,
so it did not count as late. It pulled all 4 MB that it had missed at once, from the core next door: the new leader, whose line then had a queue of 50 ms. All peers put a price on that line,
and a price lasted 256 times itself. For 13 s the middle relayed nothing, and batches took the lossy link between east and west.

## Steps

depot-storm.yaml cut to 24 s and 12 receivers, virtual. Each is on top of the last.

| step | commit p99, ms | commits over 100 ms | slow after the core wakes |
| --- | --- | --- | --- |
| Before | 102, 92 | 1.13%, 0.62% | Until the next fault |
| [History is paced](0154-history-gives-way.md) | 96, 91 | 0.82%, 0.61% | 6 to 7 s: pulls are not history |
| A price lasts by how long its queue stood; pulls from next door come in small portions | 88, 83 | 0.18%, 0.15% | 1 to 5 s |
| **The portions come from each batch's maker** | 86 | 0.23% | 0.7 s, in four runs of four |

The third step was a wrong guess. Next door had less room than one stream, so the core lost ground, turned to blocks, and then could hardly gain. Asking the makers spreads the backlog
over all uplinks, as the live stream is spread. Links with a price are still spared.

With real processes, each second's p99 from the second before the pause:

| | 37bc2b0 | now |
| --- | --- | --- |
| depot-storm.yaml | 139, 133, 115, 102, 92, 85, 84, 116 | 123, 100, 89, 55, 56, 58, 56, 56 |
| storm.yaml | 156, 130, 126, 122, 119, 115, 97, 86 | 166, 143, 103, 71, 73, 73, 66, 69 |

The whole runs' commit p99 went from 88 to 84, and from 101 to 91. That is one run each, and the first was on a noisier host.

## What is left

A third of depot-storm.yaml runs with one core in the middle, and then a western command takes 72 ms with its client's hop. Those set the p99. Virtual, in that state, two runs each:

| | commit p50 | commit p99 | p99 to delivery | |
| --- | --- | --- | --- | --- |
| As it is | 40.2, 40.6 | 82.3, 83.5 | 94, 86 | |
| Rounds every 2.5 ms, not 5 | 38.9, 38.8 | 81.0, 80.8 | 93, 91 | Twice the syncs and statuses |
| Rounds and batches every 1.25 ms | 37.2, 37.2 | 78.0, 78.0 | 91, 91 | Four times |
| The lone core relays nothing | 40.3, 40.1 | 81.7, 82.6 | 95, 92 | No gain |

None was kept: the first two buy 2 and 5 ms of commit that do not show in the delivery, and a [full machine loses more than that](0093-the-waits-before-a-block.md) by them. So of the 10 ms above the floor, about 6 are waits for a batch
and a round. The rest is jitter, the sync and the client's gathering. The other suspects:

- **Lost packets** add 30 to 40 ms to under 0.1% of the commands. A western commit needs any one of three eastern votes, and a stalled batch is pulled from next door.
- **The leader's place.** Under any leader a western command needs an eastern vote. The middle is the best for all others.
- **A takeover** has a gap of 43 ms, and puts about 0.1% of a 24 s run above 100 ms. The dead core's own clients wait up to 135 ms, and so do the western ones anyway.
