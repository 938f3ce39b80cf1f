# The last disk cannot be restored if one block is damaged

**Found by** a developer who followed a lead, on real processes. With one flipped bit in a stopped core's log, `backup` and `restore` both exit with "damaged". If that is the only disk left, all since the latest backup is out of reach. It is open, and no fix was built.

**Cause.** `copyLog` verifies the copy, and takes any damaged block for a bad copy.

**What a fix needs.** To drop the check would have a backup pass that another core could have made whole, and a restore take a backup that rotted while a good one exists. So the operator must say that the loss is accepted,
which is a new option. That is enough if a checkpoint follows the damage, since cores now [pass a lost block](../storage/0700-a-lost-block-stopped-every-refill.md). If none does, the facts after the loss are unknown, such as the list of cores and the revocations.

**Test.** `TestTheLastDiskIsRestoredThoughOneBlockIsDamaged`, marked as expected to fail.
