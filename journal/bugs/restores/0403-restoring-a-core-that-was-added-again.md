# A backup could not be restored once a core had been removed and added again

**Found by** an independent tester of the operator's tools. The restored cores waited for ever for that core, which ran. Status blamed the order of the addresses.

**Cause.** Each `cores add` draws a ticket. The backup's list has the earlier one, and a renewal keeps the newest. Repeating `cores add` issued the ticket on the list, but nothing said so, and it refused a founder.

**Fix.** It now does so for a founder too. The waiting cores name that command, and so does the guide. It needs no majority.

**Weighed, and left.** The restored cores could take a core by its name. But tickets are what tells two holders of a seat apart in agreement.

**Test.** `TestAddGivesACoreTheSeatThatARestoreHasBroughtBack`.
