# What is still late

All figures are simulated, at 82de666, on seeds that were not used in development.

| instrument | 265f100's gossip | now | wanted |
| --- | --- | --- | --- |
| Widely drawn, feasible fleets with a late block (`--wide 200001 --draws 300`) | 64 of 200 other draws | 65 of 300 | 0 of 2,000 |
| Chaos seeds 50,001 to 52,000 | 2 of 10,000, before the simulator charged for more | 4 | 0 |
| Ordeal seeds 5,001 to 5,100 | 6 of 1,000, likewise | 1 | 0 |
| Points of the sweep that keep every bound | 0 of 54 | 8 | 54 |
| Points that never recover | 42 | 16 | 0 |

![The sweep](0106-sweep.svg)

"Never" is three times the least possible time plus 20 s.

| load | never recover, of 18 | recover too slowly |
| --- | --- | --- |
| 70% of capacity | 0 | 7 |
| 85% | 2 | 13 |
| 95% | 14 | 2 |

While behind, a node takes 1.01 to 1.17 times the bytes and 0.99 to 1.19 times the processor time (wanted: 1.1). So being late no longer
feeds on itself as it did, but at 95% that cost alone uses up the 5% that is spare.

## The causes that are known

1. **Cold starts.** 39 of the 65 draws are late in their first 4 s. Trees form in an idle or young stream, before anybody knows its uplink.
2. **Estimates of uplinks.** With the true ones, the share of late draws fell from about 26% to 16% ([entry 103](../decisions/0103-what-an-ack-says-of-an-uplink.md)).
3. **A laggard does not seek a faster parent** while it gains a thirty-second of the time that passes. Stricter shares, a sixteenth and a tenth, only changed which seeds failed.
4. **Liars behind a long link.** Each try of a relay that accepts and sends nothing costs about a second, and each node learns alone.
5. **Moves on a short processor.** Noise in the lags passes the margin, and each move costs copies and wake-ups.

`scattered-laggards.yaml` is still late, by up to 14 s, and takes 47 s to catch up. On real processes at 830a91b, `cores-return.yaml` was late in two runs of
three, by up to 15 s. `barely-down.yaml` held in three of three, and has left `known-late`.

On real processes, `fleet-night.yaml` on one machine that was 92% busy had a p99 of 9.8 s, with a commit p99 of 9.0: the cores were starved too.
At 265f100 it had 0.2 to 1 s, and 21 s once. The two were not run in turn, and it was not profiled, so it should be taken for a step back.

## What to try next

- Let a piece carry the hop where it waited longest, and drop the guesses of [entry 104](../decisions/0104-whose-fault-a-delay-is.md).
- Start a node with its uplink's last estimate, and measure it before the stream starts.
- Give the simulator machines that stall, so that it can show the moves of cause 5 and the needless takeovers of [entry 105](0105-the-full-size.md).
