# Zones that round trips do not show

**The problem.** Of 400 wide draws, 98 were late or within 500 ms of it. Of those, 69 were late with zones inferred and 37 with zones named. In most of the difference, a region's inner round trip is
about as long as the way to another region, or longer. Its nodes then look like the other region's nodes on slow lines, and each takes its own copy over the link.

**Names come first.** A zone is now in the credentials, as the certificate's locality, since every operator issues those and few set a flag on 2,500 machines. A renewal keeps it. The flag still wins, for a machine that has moved.

Without names, nodes whose shortest links differ in length may be in different zones. All figures are simulated.

| a neighbor whose shortest link is unlike the node's own is far | late, of the 98 | orphans.yaml, late of 10 |
| --- | --- | --- |
| Never | 77 | 0 |
| Always | 61 | Not run: every node on a slow line would leave its zone |
| Once one such parent's pieces meet a standing queue | 66 | **9**: a weak parent's uplink passes for a link |
| **Once those of two strong ones do at the same time** | 67 | 0 |
| The same, only while the lanes lose ground | 70 | 0 |

On 200 fresh draws the chosen rule takes the late ones from 49 to 41. The finding holds for a minute, and twice as long each time that it comes back.

Comparing distances to third nodes was reasoned away. Two zones differ by it only if the two inner round trips do not add up to twice the one between them, and in many of these draws they nearly do.

**What is left.** Names gain three times as much. A node learns only after its link has filled, and it cannot find the others of its zone if they are farther than its neighbors abroad. A full downlink also passes for such a link.
