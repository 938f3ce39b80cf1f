# Client ids and `Restores` follow the epoch

## The problem

A backup cannot know what came after it. `Restores` was the backup's count plus one, mended from the authority's record, and so
repeated if that record was old. Client ids followed the clocks, but each restore put them ahead: by the age of the epoch, and by
2^32, which is 17 minutes, since cores knew a restore by that jump. A later format, or disks from before the restore, began at
the clocks again and ran into those ids.

## The design

`Restores` is the number of the epoch that the last restore began. That follows the cores' clocks in milliseconds, and is
above the backup's. The manifest's rank would do too, but it follows one machine's clock in seconds, and a backup does not have its parent's.
Everything in the product only compares the value.

From format 7 on, cores know a restore by the change of `Restores`, and ids need no jump. They go on from the epoch's number, so
they are never ahead of the clocks, and no record is needed to pass them.

A log of format 6 keeps the jump, since v0.5.0 must be able to replay it. That lead, and any that v0.5.0 has made, goes from
charter to charter: a draft has its backup's, and the authority adds the highest that it has recorded.

## What was weighed

| option | outcome |
|---|---|
| Random ids of 53 bits, checked against the table | The table forgets idle clients. Among 10^8 ids, two are equal with a chance of 43%, and readers may tell commands apart by client and number. Format 6 would need the old rule beside it |
| Drop the lead at the upgrade | Ids that are ahead of the clocks then count up by one, and old disks hand out the very same again |
| Drop the jump in format 6 too | A core that is rolled back to v0.5.0 could not replay the opening block |
| Keep a format's lead in its empty opening header | Failed at once: no header has the number 0. The lead is a field of the charter |

## What is left

A cluster that has restored a log of format 6 or earlier has a lead. If it then loses the authority's record too, and is formatted or
goes back to before that restore, its ids can pass through those that were handed out. Each pair still needs the same
millisecond and the same 12 random bits.
