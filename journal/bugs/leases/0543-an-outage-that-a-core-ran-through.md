# Lease time dropped an outage that a core ran through

**Found by** an independent tester of the cores. Six of seven were killed for 4 s and started again. In one round of five, lease time left the outage out, so a dead holder's lease lasted that much longer.

**Cause.** A new leader measured only from the ledgers that elected it, and only if one had exactly its own values. The restarted cores could elect among themselves. And a survivor that had led had proposed more than they had.

**Fix.** While an election is in sight, a status says how long its sender has known the applied values, and each longer run of proposals. The leader takes the earliest word for its own values, from any core.
Cores that have just started elect nobody until they have heard each other core, an older core has given it up, or a second has passed.

**Weighed, and left.** Adding the gap once the survivor is heard needs no wait, but would end the leases early that were granted meanwhile.

**Cost.** If all the cores that run have just started, and another is down, commits begin a second later. A status has two more bytes, and during an election about 11 for each slot in flight.

**What cannot be counted.** A survivor that never heard of the last value cannot tell an outage from a partition in which the others went on until a moment ago. Counting the gap then could end a lease early.

**Tests.** `TestLeaseTimeCountsAnOutageThatOneCoreRanThrough`, `TestCoresThatStartListenOnlyOnceForOneThatIsAway`. With seven real cores under load, and the survivor paused for the others' first 0.6 s, 10 of 10 outages were lost before, and none after.
