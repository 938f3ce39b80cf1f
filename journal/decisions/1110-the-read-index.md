# The read index

A dispatch system read a replica just after each acknowledgment, and 270 of 300 reads were stale. The only cure was a write, which goes to 2,500 depots.
`internal/paxos/read.go` has the argument for what was built. This page has what else was weighed.

## What to ask

| ask | result |
| --- | --- |
| The leader, as etcd does | Any core counts votes and acknowledges, so the leader can be the last to know. And without a quorum it may be deposed. Planted, and caught within 21 seeds |
| A quorum, for what it has applied | One core may have applied and acknowledged alone. Planted, and caught within 21 seeds |
| A quorum, for its votes, which statuses carry anyway | On paper: a vote falls back at each new ballot and each restart, while the accept stays |
| A `barrier` motion | Right, but a sync on four disks and a block to every depot |
| A quorum, for its highest accept | Built |

The plan wanted all answers to be under one list of cores. The proof showed that to be needless. Only the slot right after the reader's last matters, and that belongs to
the reader's own list, whatever the others have. So a change of the cores holds up no read.

Two things were missing from the plan.

- **A deposed leader's last proposals** stay accepted, and in an idle cluster those slots fill at one in 1 to 10 s. A quorum that needs that core would wait for minutes.
  So a core leaves out accepts beyond all that a later leader has proposed, and the reader keeps asking and takes each core's lowest answer.
- **An index is not enough for `Sync`.** After a restore to index 1, a replica at 11 of the old history is past every read index, and stale. So the index comes with its epoch.

The simulator reads at every process, some 250 times a seed: 253,130 reads in seeds 1 to 1,000, none stale. A search of a few minutes did not catch the planted defect
of counting a machine that a spare has replaced. That takes a reader who has not heard of the spare, so it has a script, as has the rule above.

## How to ask

An echo in each status would have been passed on by third cores for free. But it costs 56 bytes in every status of a cluster that never reads, and a round is 42 messages.
Two small messages of their own cost 12 for a round and nothing otherwise, and `Detour` already takes requests round a cut link.

A caller cannot join a round that has begun (planted, and caught). With one round at a time it waits for two round trips at worst. So rounds overlap, 5 ms apart.
A receiver does keep to one call at a time: 2,500 of them, each every 5 ms, would be 500,000 calls a second.

| measured | median | worst |
| --- | --- | --- |
| Simulated, 2/3/2 with a majority 30 or 40 ms away, idle | 30.6 ms | 40.9 ms |
| The same under 4,000 commands a second | 31.3 ms | 41.6 ms |
| Seven real cores on loopback, sharing three busy processors, one caller | 0.9 ms | 5.8 ms |
| The same, 1,000 callers of one client | 1.5 ms | 17 ms |

I had expected load to add most of a commit, since the reader waits for slots that are only accepted. It adds under 1 ms: the votes for them travel beside the answers.
One read costs the seven cores 1.5 ms of processor time together, and each of the 1,000 callers' 2 µs.
