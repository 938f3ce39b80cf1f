# A core whose line is full

*Parts of this design were replaced after 265f100: see [90](0090-one-price-for-each-link.md).*

## Problem

The cores in the middle relay between east and west ([10](0010-payloads-to-the-cores.md)), and any core may be the nearest
holder of a missing batch. So one weak uplink is in the way of most commits, although no vote of that core is needed.

The first remedy (970699f) had a core call itself unfit once payloads had waited for 125 ms on the way to two peers. A
queue to one peer may be that peer's fault. Unfit cores are neither relays nor leaders, and are asked last. That was not
enough: with the links and load of `peak.yaml`, six receivers, and one follower in the middle capped at 100 Mbit/s for 12
of 14 s, the p99 of commits was 561 ms, and the leader changed.

## Steps

One run each, on a machine shared with other work. Without the cap the p99 is 64 ms.

| step | commit p50 / p99, ms | changes of leader |
| --- | --- | --- |
| 219af10 | 50 / 561 | 1 |
| A weak line sends one copy of its batches, and rests longer after each relapse. A lone core in the middle relays half | 54 / 618 | 4 |
| The wait before a pull goes by the quickest sender | 50 / 348, then 47 / 582 | 0, then 2 |
| A near holder is asked at once, though a far one was. An unfit maker is asked only after 1 s (d846236) | 47 / 89 | 0 |

The guess was that routing would do it, and the first step made nothing better. Traces of single batches showed that the
harm was in the pulls:

- A core took its own line for slow when most of its batches were late, and waited four times their trail before it
  pulled. But more than half of them came through the one slow relay.
- A core asked a far holder just before its neighbor got the batch, and then waited 250 ms for that answer.
- Five cores asked the slow core for its own batches, 8,000 times in one run, and so kept its line full.

What is left is the probing. A spared line shows no queue, so only loading it again tells whether it has recovered, and
each try lifted that second's p99 to 130 to 190 ms. Tries come after rests of 0.5, 4, 32 and then 64 s.

That run was a lucky one. Two more at 5ff624c had a p99 of 140 and 281 ms, with no change of leader, and in the seconds
after the second rest 2.0 and 0.8 s. The slow core's own clients wait there: six copies of their batches queue up before
the line counts as full again, and the one copy that replaces them goes behind those. Dropping that queue is the next thing to try.

Sending the slow core's clients away was weighed and not built. It costs each of them a resend, and a core that is full
because of one busy client would only pass that client round.

## How many connections

One connection carries a window in each round trip, so a fixed four put a ceiling on a long link, and a fixed 32 would
hide 8 MB in the sockets to each peer before any queue showed. The number now doubles while payloads wait on all of
them, and goes back unless the rate rose by a quarter, which tells a full window from a full line.

It is not proof against a full line that several peers share: more connections to one of them take a larger share, which
looks like a gain. The capped core above went to 16 for two peers.

No gain was measured in the lab. There a connection carries 3 MB a round trip, and on links of 400 ms a core's own bound
on open batches came first, so the number stayed at four. It is for smaller windows, which the lab does not model;
`TestNarrowConnectionsGetCompany` has those.

The least number stays fixed at 4, or 16 without BBR. It is not there for the rate, but so that a lost packet holds up
few batches.

## Links between regions that are too thin

With 45 Mbit/s between regions, where the cores needed 59, only 26,001 of 80,114 commands were committed within 20 s of
the load's end. Connections that were merely slow were taken for stuck and replaced, 2,700 times. Backing off from that,
together with a smaller window of open batches, gave 840 replacements and 40,695 commands. The cure came
[later](0019-thin-links.md), and changed two things here. Queues must now stand toward the nearest core too, since two slow
cores in one region made a healthy leader step down. And a rest is a multiple of the wait that caused it.
