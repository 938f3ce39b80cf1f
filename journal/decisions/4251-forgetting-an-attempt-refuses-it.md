# Forgetting an attempt refuses it

**Problem.** The table forgot a withdrawal after a day, and a late repeat then got the name. No bounded table can remember ids for ever, so it must err, and it erred by granting.

**Decision.** An id that is a UUID of version 7 tells its age. The table forgets the oldest first, and refuses all new attempts as old as one that it forgot. An attempt
that holds or waits is known, so its age does not matter. An expiry also ends an attempt, which spares the list that matched late releases to expired leases.

| for ids without a date (all only reasoned) | why not |
| --- | --- |
| Refuse them from `finalize` on | Breaks every caller that followed the manual, also those who would never reach the bound |
| A Bloom filter | Refuses sound attempts at random, more and more often |
| Forget them as before | That is the bug |
| **Count them as infinitely old** | Taken. They are kept exactly, and apart from the dated. After 262,144 all are refused, with the remedy |

The Go client's own ids are never recorded, since its requests keep their order. `Claim` therefore refuses a caller's id with that prefix. The lease service's request at
its start has such an id too, or restarts would use up the room.

What formats 5 and 6 remembered at `finalize` stays for good: it has no dates, so to forget it would refuse everything. What they had forgotten cannot be known.

**A request without its key** stays an ordinary command. To obey it would let credentials take leases outside their prefixes, and replicas that read some keys would
disagree with the others. To refuse it, the cores would have to parse applications' commands, and refuse some for their bytes. An acknowledgement never meant a grant,
also with the key. The verdict says `ErrNotLease`.
