# One address is a condition

A `Subscriber` with one address trusts a revoked node. Entries 373 and 766 left that open. No design can close it for a thief who is there from the first call. For a later theft one can, so it is a known issue again ([1250](../measurements/1250-a-third-reading-of-the-changed-tests.md)).

Take two runs. In one the node is honest and cut off, and the reader must wait. In the other a thief has its key and its address, and it is revoked. The thief can send the same bytes as the honest node did,
since a revocation takes nothing from what it knows. The reader has the same file and the same clock in both runs, so it does the same.

That leaves three sources that do not pass through the thief.

| source | state |
| --- | --- |
| A second address | Built before. Addresses that the node names are the thief's choice, and a depot's application often has no route to the cores |
| The reader's own file | It carries the revocations up to its issue |
| Its clock | A proof of good standing that expires. That is a short-lived certificate, and the authority must then be at hand more often than it lasts |

The third was unusable while a renewal meant copying files, and it had a hole: only the *node* cut a connection at a certificate's end, and only at the reader's. A thief could keep an open connection for as long as the reader's own lasted.
Now the reader cuts it at the end of the node's. So the operator bounds the trust with `--valid`, and the known issue has become a stated condition, with a test for each of the last two rows.
