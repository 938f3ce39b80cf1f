# Why real zones flooded their link

**The problem.** orphans.yaml was late on real processes, by up to 49 s on a host that stalled, and on time in the simulator ([961](0961-a-zone-that-floods-its-link.md)).
I had every node print its lanes twice a second, and each request for a parent, in both. The trace and all switches are in "Keep the switches that were tried on late lanes".

The simulator had only been run on ample hosts. With `--processors 16 --stall 50ms --stall-every 300ms` it collapsed too, by 15 s. The traces showed three causes.

1. **The zone split.** A stall, or a laggard on a relay's uplink, passed for a hidden link ([962](0962-links-that-fill-together.md)). The 70 receivers on thin lines then took their own relays
   for another zone, for a minute. In a real run the imports went from 4 to 160 in three seconds. A lane that imports already needs no turn, so many went on to the cores.
2. **Relays were full at half of their uplinks.** The limit was 2.25 shares. With a third of the relays dead, the rest turned children away, who imported.
3. **Restarted receivers imported at once.** A real one opens its reader a quarter of a second after it first hears a core. Until then it follows the live stream, knows only the cores, and takes them for near.
   So 14 of them put 14 streams on a link of 3. The simulator opened the reader at once. It now waits as long.

## What each change gains

Simulated, on a shorter orphans.yaml and three kinds of bad host: each stalls alone, all stall together, or all are short of time. A p99 is a geometric mean, in ms.

| change | late | p99, by kind of host |
| --- | --- | --- |
| None | 11 of 12 | 2,172; 4,801; 5,528 |
| No hidden links at all | 5 of 12 | 1,214; 1,102; 1,105 |
| Instead: a queue must stand while pieces flow and hold the lane back, and the would-be zone must be able to feed itself | 7 of 18 | 1,730; 936; 1,046 |
| **And a limit of 4 shares** | 0 of 18 | 865; 748; 745 |

Of 81 hard wide draws, 55 were late before, 60 with no hidden links, and 55 with stricter evidence. So the rule stays.
A node now waits for a turn in its first second, before it asks anybody over 20 ms away. By itself that takes the p99 from 619 to 524, and the copies across regions from 1.29 to 1.17, on 6 seeds.

## What lost

| tried | result |
| --- | --- |
| **A flag on each route that its import meets a full link,** below which nobody imports | Behind a link that narrows, 5 of 6 late for 2. An importer cannot tell a full link from its own failed downlink |
| A slow importer never sheds its strongest child | 12% better behind a link that narrows, but an importer short of processor time held its zone up for 21 s |
| Longer turns for weak nodes; shorter turns for all; slower retries after refusals; telling weak neighbors of new routes | Nothing |

**Wrong guess.** I expected the flag to be the cure, since imports did not shrink. They did merge, once the zone was whole.

## On real processes

Three runs of each in turn, on 32 threads, with the logs in memory. The later side is "Let a lane leave a weak or full parent for another zone".

| | p99 | worst | late pairs | copies across regions | time that the host withheld |
| --- | --- | --- | --- | --- | --- |
| fae2084 | 37,224, 14,680, 451 | 40,122, 16,674, 874 | 20 million, 2.5 million, 0; millions more in each warm-up | 6.8, 3.9, 1.7 | 1, 21, 3% |
| 61a16ae | 197, 389, 506 | 538, 546, 695 | 0, 0, 0 | 1.1, 1.3, 1.2 | 11, 13, 11% |

The target of 400 is missed in one run of three. In simulated traces, orphans spend up to half a second on neighbors that are dead or orphans too, since a Status is up to 3 s old.
