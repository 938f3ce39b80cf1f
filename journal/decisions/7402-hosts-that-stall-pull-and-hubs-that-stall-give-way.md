# Hosts that stall pull, and hubs that stall give way

All figures are simulated.

## Pulls

**Problem.** Since journal 5300 a node that is short of time pulled nothing. Where uplinks narrow on hosts that stall, that made 35 runs of 40 late, against 11 with v0.5.0 (journal 5971).

A host that lacks time falls behind in all lanes. One that only stalls keeps up with those whose parents are sound.

| a short host pulls | late of 40 | copies in `stalling-hosts.yaml` | copies where a fifth of the time is lacking |
| --- | --- | --- | --- |
| Never | 36 | 1.004 | 1.009 |
| Always | 11 | 1.018 | 1.012 (journal 5971) |
| Once the piece is overdue by the slack | 7 of 20 | 1.004 | 1.010 |
| While another lane is on time | 3 of 20 | 1.018 | 1.010 |
| **The same, after half of a stall** | 8 | 1.009 | 1.009 on 20 seeds, and 1.011 on 10 others |
| The same, after a whole stall | 13 | 1.004 | 1.010 |
| While two other lanes are on time, after half of a stall | 17 | 1.008 | 1.010 |

Where time is lacking, the median worst wait stayed at 2.2 to 2.3 s, but the worst of 30 seeds rose from 2.9 to 4.0 s. The runs that are still late have spells
for many seconds after the narrowing, which I did not trace.

The pulls redraw the herd on shared hosts. On the seeds 40 to 69 it was late 14 times before and 15 after, with worst waits of 4.6 and 4.5 s. Four and three runs took over the 2.6 s that
`TestAHerdOnNearlyFullLinesIsOnTime` allows its marked seed. That seed went from 2,410 to 2,691 ms.

## Hubs

**Problem.** On 993 real receivers, 19 depots on sound machines were late behind hubs whose machines lost 30 to 55% of their time. A hub kept its share however its host stalled.
In the simulator depots do leave such a hub, but it is then empty and cheap, and they come back.

A hub's share now follows its steadiness, relative to the others in its zone that can be dialed. So the only hub keeps its share. The figures are the p99 in ms, and after it the worst wait.

| stalls count above | never | 20 ms, as for relays | **50 ms** | 100 ms |
| --- | --- | --- | --- | --- |
| 30 random fleets with one or two such hubs, geometric mean | 112; 234 | 92; 224 | 103; 227 | 106; 224 |
| Two of eight hubs lack time, and all hosts stall at random | 338; 1,193 | 304; 683 | 198; 498 | 309; 846 |
| All hosts stop together for 25 ms of 60, and one hub for more | 157; 394 | 397; 1,124 | 207; 454 | 204; 459 |
| The same with two such hubs | 453; 1,146 | 762; 1,646 | 596; 1,050 | 557; 1,793 |
| The same with a quarter more depots | 1,225; 1,760 | 1,128; 2,033 | 1,130; 2,148 | 971; 1,934 |

The last four rows are medians of three or four seeds, and the last column's are other seeds. The threshold was chosen on these same fleets. With 20 ms, hubs whose delay hovers around a shortage
swung between shares of 29 and 70 lanes. **It is a trade:** where the other hubs have no line to spare, the stalling one's is missed. In the last row 2 runs of 4 were late, for 1.

**Not mended.** A hub that stalls overrates its line, by up to twice, since it counts what it carries on a clock that stands still in a stall. Ignoring that rate on a short host changed nothing that three seeds could show.
The real run has not been repeated, and in the simulator none of the 30 fleets was late even before.
