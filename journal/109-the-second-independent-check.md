# The second independent check

This repeats [the first](85-independent-check.md), after the gossip was rewritten and epochs, signing, time, leases, snapshots and the fleet's view
were added. Again the promises were listed from the interface and the docs, and the protocols' code was not read.

## What the check lacked

| promise | what tries it now |
| --- | --- |
| No receiver can have another deliver what the cores did not decide | `--liars`. The proxies open the TLS of a third of the receivers and rewrite what they send, by the frames in formats.md: pieces withheld, repeated, replaced by old ones, cut short or with a flipped bit; old or altered ticks, warrants and messages. The honest receivers still owe the 2 s |
| Faults cost only time, also on a thin link | `--thin-links` parts the nodes in two, with one line each way of half a stream to four. No delivery is owed meanwhile, and all are 5 s later |
| An acknowledgment is for the bytes that were sent | A writer sends other bytes under the names of committed commands of any age, to any core |
| The data of a release opens whole | `--earlier DIR --at-once`. 265f100 founds the cluster and takes at least 8,192 commands. The power is cut and this version starts, while the old `tidewater submit` and the JSON writers go on. All other faults follow, in the same record |
| The fleet's view misses a stopped depot | Receivers are killed until `status --fleet` calls them silent, and started until it does not |

A liar could also have been a receiver built from the gossip's own code, which would tell better lies. That takes reading the code, and its own tests do it.
