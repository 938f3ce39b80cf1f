# Three commands that left the wrong credentials in force

**Found by** independent tests of the operator's tools and of the cores' list, by models.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A repeated `cores remove` said "revoked", and a spare that was issued during the removal still read the log | The cores kept the first try's revocation, and the last went only to the authority's folder | The command hands it to a core, or fails | `TestARepeatedRemovalRevokesWhatWasIssuedMeanwhile` |
| An operator was issued anew as a monitor, and the earlier file still trimmed | Only a client's rights were compared | Another role revokes the earlier file. Without `--renew` it is refused, since the name may be a slip for a running depot's | `TestAChangeOfRoleRevokesTheEarlierFile` |
| A repeated `cores add` with a new `--request` succeeded, and left the first key's file | It compared only the seat | It refuses, and names `cores replace`. To sign would let two machines hold one seat | `TestARefusedAddLeavesItsRequestUnused` |
| `cores add` took the name of an operator whose file had left the folder | It looked only for the file | It also goes by the record | The same |
