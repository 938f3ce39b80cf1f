# A damaged parked file strands the late cores, and a trim did not free them

**Found by** a tester, on real processes. Of three cores one was level, one parked what it voted for, and one was down. A bit of the command A flipped on the level core, and a bit of the command B in the parked file that had both.
Neither late core ever got past A. A trim past it did not help, and after a restart of the level core nothing committed.

**Cause.** There are two.

1. A parked file has one checksum, so damage to B costs A too.
2. The late cores need a checkpoint after the hole to get past it. But a checkpoint is stored only once a quorum has its block, and that quorum was behind the hole. Without one a restart also rewinds the level core to before the hole.

**Fix, for the second.** Once an operator has trimmed past a hole that no core offers and some have yet to cut, the first checkpoint after it is stored without a quorum. On processes all cores were then level, and committed after the restart.

**Cost.** The late cores give up what they have parked up to that checkpoint, and fetch it again. Until they have, the commands between the trim and the checkpoint are on the level cores only. Without A's block their parked copies could never have been cut.

**The first is open.** The trail proves a parked file's values, and not its batches' bytes. So nothing in format 7 can tell which batch is damaged, and to use them unchecked could commit other bytes than were acknowledged.
It takes a checksum for each batch, which is a new format.

| weighed | outcome |
|---|---|
| Store the checkpoint as soon as a hole lasts | The late cores would leap over commands that they may have. No timeout may give data up |
| A file for each slot | Its sync would be one more for every vote past a gap, and a slot's own batches would still share a checksum |

So two flipped bits on two disks, within one file of up to 4 MiB, still cost a block while the quorum rests on a late core. Its readers wait, since no core can know that it is lost. If the level core restarts before the trim, nothing commits until a restore.

**Tests.** `TestATrimPastADamagedBlockGivesLateCoresACheckpoint` fails without the fix. `TestDamageToOneParkedSlotCostsNoOther` is marked.
