# A node that seemed in touch had a stale list of snapshots (W13)

**Found by** an independent test of the cores, by a model.

**A core whose disk was full or hung** served a withdrawn snapshot for as long as that lasted. It also told readers that no snapshot bridged a
trim. Its list follows the stored facts, while its trim point and its standing follow the decided ones. The relay is now told the decided
version, and calls an older list stale. Test: `TestACoreWhoseDiskHangsOffersNoWithdrawnSnapshot`.

A test of that fix, by a model, gave such a core a fast clock. Its ticks, which now had no list, outranked the others', and receivers offered no
snapshot for up to 45 s. Its stamps no longer follow its clock. Test: `TestTheTicksOfACoreWithAnOldCatalogOutrankNoOthers`.

**A node that resumed from a pause** served one too, in 7 of 22 tries. It took its own next tick, or those in its sockets, for fresh word. A relay
whose timer is 2 s overdue now doubts its list for 2 s. That is still a lease: a receiver that takes longer to drain its sockets can be misled.
Test: `TestANodeThatResumesDoubtsItsSnapshots`.
