# A budget for talk

**The problem.** Half of the late wide draws had a stream under 11 Mbit/s, and 16 of 36 late ordinary ones under 2. Nodes on 100 kbit/s had 35 to 49 links, where they want 14, and 2 to 6 s of queue with no child.
Their answers were slow, so every neighbor seemed far, so they dialed nearer ones. A link's greetings cost 1.6 kB each way.

Figures are simulated, and [weighed as for the uplink](1070-a-ledger-for-the-uplink.md): the change in the worst wait of hard draws, give or take 3 to 5 points, and twice that for the thin ones alone.

| change | all | streams under 2 Mbit/s |
| --- | --- | --- |
| A budget of a quarter of the uplink, three steps of thrift, and as many links as it affords | −11% | |
| An eighth in place of a quarter | −7% | |
| Few links until the uplink is measured | −7% | |
| A node too weak to relay makes offers only when asked | −2% to −7%, in four trials | −6% to −13% |
| Fewer blocks on thin uplinks | −6% | −23% |
| A weak parent charges in every lane as if it were not its home | −6% | |

**No gain:** slower dialing, fewer neighbors for all, holding dials or statuses on busy hosts, a share that follows the host's delay, parts sized by the relays, and a higher price for a hop. Cores that feed less lost 8%.
Filling an uplink to 84% in place of 95% gained about 3% each time, but would leave a fleet at 85% no room. Lending only within two thirds of the limit gained in one trial, and not again.

## With the new estimate, on fresh seeds

| | before | after |
| --- | --- | --- |
| Late, of 400 ordinary draws from 8300001 | 36 | 19 |
| Of those, with streams under 2 Mbit/s | 20 | 5 |
| The same draws with zones | not run | 13 |
| Late, of 400 wide draws from 8400001, with zones | 56 | 37 |
| Estimates within 30% of the truth, in the ordinary ones without shared lines | 72% | 74% |
| Fillers' mean share of those draws' bytes, with the start | 5% | **9%** |
| herd.yaml: p99 in ms; share that moves at once | 342 to 371; 0.22 to 0.27 | 328 to 352; 0.24 to 0.27 |
| depot-storm.yaml: p99 in ms | 100 to 126 | 99 to 102 |

So the estimate is hardly more exact. And trains now go by the line and not by the stream: an idle node sends one each 8 s, of up to 512 KiB, where it sent one a minute.

## What is left

Told the true uplinks, and with talk free, 60 of 122 hard draws were still late, for 86. So neither can give much more. Of those 60, 28 had short hosts, 23 commands of 1 MiB and 21 a cold start.
No switch gained clearly on large commands. A few in a row fill every line on the way for a second or more, and `Feasible` allows for one such line, where a tree has several.
