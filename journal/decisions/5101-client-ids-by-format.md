# Format 7 has client ids of its own

## Problem

Ids are the clock plus a lead, and each restore in format 6 adds 2^32, or 17 minutes, to that. A history that knew nothing of the restore had a lower lead,
and reached the same ids 17 minutes later. [4151](4151-client-ids-and-restores-follow-the-epoch.md#what-is-left) tried to pass the
forgotten ids, which needs their record. It is enough to stay out of their way, which needs none.

## Design

- In format 7 every history has the lead 2^52, from `found` or from `finalize` on. Equal leads never meet, and no earlier format comes near.
  Ids stay below 2^53 until 2059, where it was 2094. Each takes one more byte.
- A restore in format 6 rounds its lead up to a multiple of 2^45, which is 99 days. v0.5.0 replays that as any other jump. There is room for 64 restores in a row.

| option | outcome |
|---|---|
| `found` waits until the clock has covered the jump | Up to 17 minutes more without service |
| A restore finalizes, and needs no jump | It would stop the depots of v0.5.0 in the middle of a roll, and end the way back |
| Leads take different remainders | Openings under one floor get consecutive ids, and the rules of format 6 are frozen |
| One step of 2^51 in format 6 | A second restore in a row would have no room |

The marked test restored, in format 6, a history that this release had formatted. There is none such, since a new cluster finalizes before it
serves. It now begins with a history of v0.5.0, and has the same assertion.

## What no design can do

Disks of format 6 that are put back know nothing of a restore since. They may run v0.5.0, whose ids are the clock plus their own lead, for as long
as the operator does not finalize. The restored history must start above its backup's ids, by the frozen rule. So the old disks reach its ids in the
end, whatever gap it leaves, and the gaps of any number of restores in a row must fit in 53 bits. To refuse ids there would stop every cluster of format 6 after a
blackout, which looks the same. So only the time can be chosen. It is 99 days without `finalize`, or 17 minutes after a restore that v0.5.0 has made.

Test, expected to fail: `TestDisksFromBeforeARestoreNeverReachItsClientIDsInFormat6`.
