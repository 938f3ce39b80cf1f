# Four holes in access that stay open (K51, K52)

**Found by** a reader of the promises. Each that is open has a test that is marked as expected to fail, and an entry in the README's known issues. None loses a command.

| hole | cause | why it stays |
| --- | --- | --- |
| A `Subscriber` with one address trusts a revoked node | It hears of revocations only from its nodes, and none sends its own | All that it is told comes from the thief. Only a second source helps, and a reader may reach none |
| A submitter can have idle clients forgotten | The table forgets the longest idle, whoever owns them | [Fixed since](../clients/0562-shares-and-owners-in-the-client-table.md) |
| Ids of format 1 have no owner | That format recorded none | [Fixed since](../clients/0562-shares-and-owners-in-the-client-table.md) |
| Any reader can report under any name | A subscription's name has no owner | Programs may share a name under different credentials, as a standby does. An owner by first use would call such a standby absent, and one that lets others join lets the liar join too. Only an operator can say who may use a name, and that is a new feature |
