# One price for each link between cores

## Problem

Payload routing had grown case by case ([17](0017-slow-lines.md), [19](0019-thin-links.md)): five detectors of congestion, three ways to
share a copy, and a blind toggle between routes. On real links that drop when full, a region's return cost up to ten changes of
leader ([76](0076-real-links.md#real-partitions)), and neither the lab nor the simulator showed it.

So the simulator first got such links (1316adc): one queue of limited length for statuses and payloads, under a rough TCP that
paces, repeats and ignores loss. Its first version did not pace, and collapsed by itself under any policy.

## Options

| option | result |
| --- | --- |
| Always one copy for each site | Not built. At peak a link with 0.01% loss is stalled a tenth of the time, and the second copy hides that |
| A window on every live batch, at the sender | Not built. The source bounds live batches already, and a window can only add to the quiet tail |
| Each core subscribes to a parent for each origin | Not built. It changes how batches move during a takeover, which works |
| **The receiver prices each link by its standing queue; each sender grows a tree** | Chosen (dd096bf) |

Sharing a copy, sparing a weak uplink, the way through the middle and the detour are all the cheapest hop. The queue is measured by
`flow.Queue`, since `flow.Window` needs the bytes in flight, and takes 110 to 220 ms to see a queue on a link of 60 ms.

## Numbers

Simulated, on seeds that were not used in the work. Median / 90th percentile / worst, in ms.

| 100 drawn networks, seeds from 2001 | 1316adc | fed989d |
| --- | --- | --- |
| Longest gap between commits | 34 / 106 / 908 | 35 / 71 / 307 |
| Longest lag of a core that was never cut off | 79 / 524 / 3,696 | 41 / 110 / 3,410 |
| Commit p99, without a cut | 74 / 189 / 8,200 | 60 / 92 / 8,871 |
| Catching up, beyond one copy's time | 188 / 5,533 / 7,243 | -800 / 218 / 6,043 |

A region returns after 3 s, and each region's own line drops when full. Twelve seeds from 101: changes of leader, and the median gap.

| line, in streams; its queue | 1316adc | fed989d |
| --- | --- | --- |
| 4; 50 ms | 29; 298 ms | 2; 63 ms |
| 2.5; 50 ms | 42; 983 ms | 3; 69 ms |
| 4; 15 ms | 33; 417 ms | **31**; 234 ms |

The two commits also differ in gossip and in suspicion. When the middle region returns, the leader still moves back to it once.

On a quiet 32-core machine at peak with 6 receivers, three runs each of dd096bf and its parent: a commit p99 of 63, 62 and 62 ms against
70, 62 and 62, and at most 265,000 to 280,000 commands a second against 251,000 to 289,000.

## What failed

- **The changes of leader were not the catch-up's doing** once that had a window. They came after it, when the returning cores
  sent their clients' backlog in four copies. It now starts at 32 KiB, on one copy (0ae52e9).
- **The same at a start:** the first backlog crossed a link of 1.4 streams three times. Links now begin with a price (f36102f).
  `barely-linked.yaml` had been late in two of its last three runs, and then held in seven of seven, within 0.2 s.
- **Spacing statuses behind every price** cost 5 ms at the median, long after an outage.
- **Withdrawing a price when the least delay rises,** to forgive a longer route. A growing queue raises it too: a link of half a stream then carried 0.01.
- **Measuring by the real clock.** A paused core took its own stall for a queue on all links.

## Not solved

- A queue of 15 ms drops before a delay shows. That needs a signal of loss, which random loss must not set off.
- A step to a longer route passes for a queue, and its price lasts about 25 s. In `shifting-links.yaml` the p99 of the second after
  a step was 590 to 1,590 ms, against 490 to 890. The whole run's p99 is about the same.
- Links below one stream that also drop still cost one to three changes of leader.
