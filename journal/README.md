# The journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry is true of the commits
that it names. [The manual](../README.md#documentation) describes today's product.

| entries | subject |
| --- | --- |
| 1, 16, 108 | The baseline, the main number, and the figures of earlier commits |
| 10 to 19, 90 to 94, 99 | Agreement: payloads, waits, takeover, lost disks, thin links |
| 20 to 29, 96, 110 | The log, the cores' simulator, backups, epochs and snapshots |
| 30 to 35 | Credentials, transport and installing |
| 40 to 46 | Submitting |
| 50 to 59 | The first gossip, since replaced |
| 60 to 69, 98 | Receivers, snapshots, time, leases and the fleet's view |
| 70 to 80 | The lab, the fleet's simulator and the peers |
| 85, 97, 109 | Checking the promises |
| 100 to 107 | Today's gossip |
