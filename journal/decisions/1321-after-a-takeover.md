# After a takeover

**The problem.** In storm.yaml, [voters lacked batches](../measurements/1142-what-limits-the-storm.md) for a second or more after a takeover, and the gap missed 65 ms.

A crowded machine cannot time this. So a scratch build slowed the Go runtime's clocks to a third or a quarter, and logged each core's prices, routes and bytes. *Slowed* figures are from that, one run each.

## What it showed

1. The middle's last core sends 10 lanes' worth for agreement and 12 or 13 to receivers, of 24. A backlog makes a queue there, and all peers price it. Every site then shared one copy, and the coasts went
   round by the link that loses most. Each loss held up the votes for 50 ms. **Now a queue that all sites meet is blamed on its sender.**
2. A paused core hears its neighbor first. It pulled 2.2 MB from there in 60 ms, over a line of 250 Mbit/s, which bought a price for seconds. **Those pulls are now paced,** at 2.5 streams.
3. The backlog was written and applied in one piece. **It now goes in rounds of 1, 2, 4 and more blocks.**
4. At each hop a leaf got its piece before the relays, since Go runs the goroutine that was woken last first. **The first child is now woken last.**

| change | by itself |
| --- | --- |
| Paced pulls, still at 4 streams | Simulated with capped uplinks, 12 seeds: 784 ms' worth of commands wait over 80 ms, for 910 |
| Blaming the sender, on top | 518 |
| Growing rounds | Real: from the first proposal's arrival to its decision in the east, 2 to 8 ms for 7 to 23 |
| The order of children | One piece's time, 1.6 ms, at each relay's hop. It shows in the slowed trees, and was not timed alone |
| No patience is learned from a takeover's own stalls | Not timed. In 4 of 13 real runs, commands waited far longer for the second takeover than for the first |

The whole storm.yaml, logs in memory, in turn:

| | p99 | longest gap | a voter lacks a batch, near the p99 | time stolen, % |
| --- | --- | --- | --- | --- |
| 117f26f | 144, 116, 131 | 70, 78, 63 | 19, 4, 17 | 1.2, 0.1, 0.1 |
| 97ac560 | **115, 114, 112** | **67, 57, 56** | 5, 4, 3 | 0.3, 0.1, 0.3 |

**105 is missed in every run, and 65 in one,** which also had a third change of leader. 0661701 had 101 to 106 on another host. Whether the host or the code between made 117f26f slower is not known.
The other storms ran only cut to 14 s, on a host too noisy to tell a gain.

## What lost

- **"Try lowering a core's share by what agreement really sends".** Orphans arrive within 100 ms, before any share can act. In single real runs of 14 s the p99 was 157 with it and 143 without, though the first also had a lower least patience.
  In broadband.yaml, 93% of the slowest pairs were then in the middle, for 27%.
- **"Try two copies for a site of three, and no price after a takeover".** By the simulated measure above, the first has 639 for 784, but 586 for 518 once the sender is blamed. The second has 820 for 686, on wider lines.
- **No price until a queue has stood for 250 ms:** 694 for 686. The price is a relief. Only the answer to it was wrong.
- **Other charges for load, depth and home lanes:** none of 11 settings took more than about 2 ms off the simulated p99 of delivery.

## What is left

With a core of the middle dead, a western pair takes 70 ms on links, 8 to get into a batch and a round, and 5 in jitter, syncs and signing. Gossip adds 17 to 28 near the p99, since a relay sends 5 or 6 copies one after the other.
If all relays sent one or two in every lane, 60 receivers would by arithmetic have a piece after 12.5 ms, where they take 16 to 20. With dispatch commands gossip takes only 7 to 9, but batching and signing take 4 more.
