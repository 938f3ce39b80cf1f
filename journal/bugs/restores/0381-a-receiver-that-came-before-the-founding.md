# A receiver that came before the founding

**Found by** an earlier tester's script, in which a firewall forgets a receiver's connection. It had passed for v0.2.0, and was late by 6 s in 13 runs of 20 once a founding took a second.

**Cause.** The first guess was the new names in gossip; a search through the commits ruled that out. The receiver now connected before the core had an epoch. A core sends its tick at the start of a connection, and
otherwise with a neighbor's next status, up to 2 s later. The firewall struck in between. A receiver that has never had a tick has no parent to miss, so it noticed only after the 8 s that end any link.

**Fix.** A core that becomes live sends its tick on every connection.

**Test.** `TestACoreThatBecomesLiveTellsItsNeighborsAtOnce`.
