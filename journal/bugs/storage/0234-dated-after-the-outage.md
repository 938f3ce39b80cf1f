# An acknowledged command was dated after the outage that followed (K125)

**Found by** an independent tester of snapshots and recipes.

**How it showed.** The majority was lost for 5 s under load. Commands that had been acknowledged before got the time at which it came back.

**Cause.** A block has the latest time of its slots. One that was open when the outage began was ended by a slot from after it.

**Fix.** A leader ends the open block with a value that has no time, when it inherits the block, loses touch, or finds its first commands over 250 ms old.

**Cost.** One more empty slot and block at such moments. Commands that a leader proposes while its links are too slow for fresh readings
still take the time of their block's end, since their own is too early.

**Rejected.** Having each core cut the block before a slot that is much later. The cut would then rest on a slot that the block does not hold,
and copies of the disks that are put back could cut it in two ways.

**Tests.** `TestWhatWasAcknowledgedBeforeAnOutageIsNotOfItsEnd`. The simulator now compares each block's time with the commit of its first command, and catches a planted defect.
