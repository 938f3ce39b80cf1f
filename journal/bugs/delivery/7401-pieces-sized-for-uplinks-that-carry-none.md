# Pieces were sized for uplinks that carry none

**Problem.** Simulated at 993 receivers, `fleet-hubs.yaml` collapsed six seconds after its hubs' deaths: a p99 of 1,204 ms, and late deliveries.

**Wrong guesses.** I looked at the deaths first. Those cost 185 ms at worst, and no handshake: the depots move to hubs that they know. Then I suspected the hubs'
estimates of their lines, which do sink under overload. That came after the cause.

**Cause.** At one moment every hub in all three regions went from 1.7 to 4 processors, for the same bytes. The leader sizes pieces by the median uplink of its neighbors, weighted
by capacity. A hub counts with the part that two copies have, which is about 36 MB/s. So some 15 depots of 20 Mbit/s outweigh a hub, and a leader with enough of them cuts pieces of 16 KiB.

**Fix.** Guests count for that median only if a core knows no other receiver.

| simulated p99 from submit, ms | before | after |
| --- | --- | --- |
| `fleet-hubs.yaml`, 993 receivers | 1,204, late | 129 |
| 2,500 | 129 | 129 |
| 10,000 | not run | stopped for lack of processors, 9 s into its 35. The rise to the peak had a delivery p99 of 21 |
| One region of it, with three cores | 2,671 and 3,113, late | 105, 112, 110 |

What is left of the p99 is the two losses of a leader in 35 s. Of 60 fresh draws of a firm, 15 were late before and 16 after.
Most of those are late in their first seconds.

**Left.** In the collapse one hub rated its line at 411 of 1,250 MB/s, and stayed there. It sends no more than its estimate, and no train while it has a backlog.
A hub's limit by processors is still a fixed cost for each piece, which is about half of the simulator's.
