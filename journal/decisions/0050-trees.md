# How the trees form

*This is the first design of the gossip. It was replaced after 265f100; entries 100 to 106 say why, and by what.*

**The problem.** At peak a receiver's uplink carries three copies of the stream at most, and a fifth to a half of them
carry none. Nobody is told an uplink or a region. Trees that form at night must survive ten times the load, and
`herd.yaml` cuts every uplink to 1.6 copies.

Figures are simulated unless marked: the 99th percentile from commit to delivery in ms, one run each, with
`--noise 500us --stay-dead`. "herd" is the first 26 s of `herd.yaml`.

## What was taken from others

The papers themselves were not opened. This rests on excerpts of the pages named, and on the ideas as commonly known.

| from | taken | left |
| --- | --- | --- |
| Plumtree, as [Partisan's manual](https://hexdocs.pm/partisan/partisan_plumtree_broadcast.html) describes it | Push on some links, advertise on the rest, and repair from advertisements | Pruning on duplicates. A duplicate here is 160 KB, so a node asks for a lane from an agreed block on |
| [riak_core issue 371](https://github.com/basho/riak_core/issues/371) | Do not repair on the first advertisement | |
| [SplitStream](https://www.scilynk.com/paper/W2127494222), and Thicket | Several trees, with each node inside one | A structured overlay |
| HyParView | A small active view, a larger passive one, and random links that stay | Random walks. Neighbors trade samples |
| Bimodal Multicast | | A hashed share of old blocks. [Laggards swap](0055-catch-up.md) instead |

## One lane or several

At 8c29588, with `--lanes`:

| lanes | storm | dawn | herd | switches a node and minute in herd |
| --- | --- | --- | --- | --- |
| 1 | 57 | 248 | 1,174, and late pairs | 3.1 |
| 2 | 41 | 36 | 727 | 8.6 |
| **4** | 41 | 41 | 585 | 13.5 |
| 8 | 43 | 48 | 549 | 21.6 |

With one lane, an uplink of 1.6 copies feeds one child, and the tree becomes chains. The fear that lanes expose a
receiver to more relays did not show in storm. Eight gain little, and break herd's limit of 15 switches.

## Whom to ask

1. **The first advertiser** that has room (8c29588, removed in 36e05fc).
2. **The cheapest,** where a node's share of the work goes by its uplink against the typical one, not by the stream's
   rate, and slots beyond the share have a price.

| rule | storm | dawn | herd | most copies from one core |
| --- | --- | --- | --- | --- |
| first advertiser | 591 | 1,028, and late pairs | 342 | 22.6 |
| **cheapest** | 41 | 41 | 585 | 2.9 |
| cheapest, without a preferred lane | 41 | 44 | 650 | 3.0 |

The first fills the best nodes to the brim, so any burst overloads them. It wins herd only by loading the cores.
Preferring one lane mattered less than expected, and only in herd.

## Against fixed settings

The sweep, at 8c29588, forced 5, 6 or 8 slots on every node, and 10, 40 or 200 ms for the waits before a probe and a
pull. It is coarse. The best of the nine for each scenario, with its copies:

| scenario | best fixed | self-tuned at 2d8ce28 |
| --- | --- | --- |
| storm | 65, 1.013 (8 slots, 10 ms) | 41, 1.000 |
| dawn | 61, 1.044 (8 slots, 10 ms) | 43, 1.000 |
| herd, three seeds at 2d8ce28 | 390, 404, 391; 1.016 (5 slots, 200 ms) | 458, 456, 504; 1.005 |

Later herd was 25 to 29% behind that setting (537, 533, 549 against 432, 415, 426). Letting a node go only a quarter beyond its
share, not half, gave 457, 451, 481, which is 6 to 13% behind. Capping the wait for a pull at P/8 as well gave 406, 405, 429, but
twice the duplicates, which is what [a busy machine](0056-short-of-processor-time.md) cannot afford. Storm's best setting gave 955 in herd, and herd's gave 453
in storm. At first herd was 40% behind. The sweep showed that even loads beat quick shedding, and the share went from
1.25 copies to 1.15.

At peak, all-lazy fell tens of seconds behind in dawn, and all-eager did not finish simulating. With 100 receivers at the
night rate (76391f2): self-tuned 25 ms and 1.000 copies; all-eager 23 ms and 17.0; all-lazy 362 ms and 1.000.

## What failed

- **Room by rate alone.** It is endless in an idle stream. Cores took over 40 slots each before the load began.
- **Shares that followed each measurement.** They flickered, and children kept moving. When all uplinks fell at once,
  each node saw its own fall first, and took itself for weak.
- **Neighbors that prefer the same lane,** to make trees branch more. At 2,000 receivers the depth was 14 against 13.
  It was not committed.
- **A long link that counted twice.** On separate machines, copies across regions grew to 13 at 993 receivers. Now it
  counts nine times, and a new node waits a moment for a near pusher.
- **Charging a queue on one long link to all of them,** for `lopsided.yaml` with its link cut from 600 to 300 Mbit/s.
  The region's pulls still kept it full. [Turns](0054-long-links.md) solved that.
