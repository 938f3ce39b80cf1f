# A crowd took five copies of a snapshot from the cores

**Found by** a model, in the lab, as a cost of [slices](2400-bulk-goes-in-slices.md). 24 depots took over five copies, where v0.4.0 took under two. Once the live stream's p99 was 6.4 s.

A crowd always begins at the cores, and the copies count how long its lanes stay there. I printed every lane's parent twice a second, in the lab and in the fleet simulator, which now has snapshots.

| what kept a lane at a core | since |
| --- | --- |
| After a slow parent, bulk made no move for up to 20 s. Slices start slowly, so nearly every lane had one | Slices |
| A relay had to prove itself by a whole piece within 0.3 s, and was else shunned. It began with slices of 2 KiB, and was behind the asker | Worse with slices: 37 failures for 12 |
| A lane offered a relay little more than the price of the next best. In a crowd all prices rise at once, so most were refused | v0.4.0 |
| It asked again only after 0.4 s, and not at all while its own line was full | v0.4.0 |

**Fix.** Nothing keeps a lane that gets a run from a source from a cheaper relay.

| copies, on six simulated seeds, each step on top of the last | idle hosts | one busy host |
| --- | --- | --- |
| A snapshot alone, with [a window of its own](../delivery/2801-bulk-has-its-own-window.md) | 7.2 to 8.5 | 5.9 to 7.9 |
| Any price below the core's | 4.1 to 5.3 | 4.8 to 6.6 |
| No proof | 3.6 to 4.1 | 3.7 to 4.2 |
| A look at every pulse | 2.6 to 3.2 | 2.5 to 3.4 |
| Beside 12 s of old log, as in the lab, and no stay for a full line | 1.5 to 1.9 | Up to 7.6 |
| No calm after a slow parent | 1.2 to 1.4 | 1.4 to 1.8 |

**The late stream.** That run did not repeat, but a trace showed how it can come about. A core took its uplink for 2.6 MB/s, a hundredth of the truth, and sent away its live children.
Slices of 2 KiB had waited on the children's lines, and passed for timings of the uplink. They no longer count.

**No gain:** a slice as proof; no stall while slices come; a longer queue for bulk inside a zone, which cost a copy.

In the lab, on a busy machine, 24 depots took 1.4 and 1.6 copies in 13 and 21 s, for 5.4 in 15 s.

**Cost.** The trees are deeper. The simulated load takes 9 s on idle hosts, where whole pieces took 6.5 s and five copies.

**Tests.** `TestACrowdTakesFewCopiesOfASnapshotFromTheCores`, `TestSlicesThatWaitOnTheChildrensLinesDoNotTimeTheUplink`.
