# On a thin and long line, bulk made the live stream late (the rest of D20)

**Found by** an independent test of [slices](../snapshots-and-trims/2400-bulk-goes-in-slices.md), by a model: 2 to 4 s over a round trip of 150 ms.

A trace on 10 Mbit/s showed two parents with windows of 1 MB each, where the line holds 0.19 MB.

| cause | fix |
| --- | --- |
| Bulk and the live stream shared a window. A live piece in a gap met no queue, and doubled it. Bulk then filled it, and the next live piece waited | Bulk has its own, which goes by the whole time that each slice took |
| A queue of about a round trip passed for a lost packet | No wait of a slice is excused |
| A slice was half a window, so half a round trip or more | It is about 20 ms of the link |
| Small pieces behind a slice passed for a bunch. The link opened strands, on which bulk goes whole | Beside bulk, a bunch must have 32 KiB |

One more slip showed on the way. Lanes whose cursors stand at the same block took turns in any order, so the piece that the reader needed could go last. Pieces are now compared, and not cursors.

| the live reader's worst wait over 150 ms, in s | 1 Mbit/s | 3 | 10 | 30 |
| --- | --- | --- | --- | --- |
| Simulated with three cores, before | 1.9 | 2.0 | 2.3 | 2.6 |
| After | 1.2 | 0.6 | 0.4 | 0.4 |
| Real, beside a snapshot, on a busy machine | 0.4 | 1.6 | 1.1 | |
| Real, beside old log | 0.7 | 1.1 | 1.4 | |

Over 600 ms, the simulated wait fell from 4.7 to 9.5 s to 1.0 to 1.9.

**What failed.** Under a policy that never pushes, one slice is under way at a time, and half a window never made the window grow. `TestEveryReaderEndsUpWithItsBlocksWhateverHappens` caught that.
A slice that goes alone now fills the window.

**Still open.** Of 240 simulated runs, one on 1 Mbit/s and 20 ms waited 3.1 s. It was not traced. A second real run beside old log on 10 Mbit/s waited 1.9 s.

**Cost.** Each slice is acknowledged. On a long link that loses packets, bulk beside a live stream backs off at each loss.

**Tests.** `TestTheLiveStreamGoesFirstOnAThinAndLongLine`, `TestASnapshotFromSeveralCoresMakesNoOtherReaderLate`.
