# A lease service publishes by bytes too

**Problem.** A service that restarts reads the stream from its last snapshot, which it took every 10 minutes. One fetched 806 MB before its first grant.

**Decision.** Every 4 s it publishes if the commands since its last snapshot exceed 16 MiB, and 64 times that snapshot's size. So a quiet cluster publishes as before, and
a large table's snapshots add at most a 64th to the stream, for each service.

| other options, only reasoned | why not |
| --- | --- |
| A shorter period | A quiet cluster would store snapshots for nothing |
| Publish when it stops | No help after a crash |
| Keep the table in the data folder | A second stored form, which restores would have to undo |
