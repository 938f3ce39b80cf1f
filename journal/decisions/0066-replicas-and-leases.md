# Replicas and leases

**The problem.** `Submit` says "ordered", not "granted". The audit and the example had each built a replica to learn
the difference, and neither one's locks could expire.

- **A verdict is matched by index.** The answer and the command race, and the caller does not know its sequence number
  until the answer. Both come in the order of the indexes, so two queues pair them. A number inside the command would have
  changed the application's bytes, and other languages would have had to follow.
- **State changes only with a command.** Subscribers see different steps of an idle stream's time, and a snapshot is named
  by an index alone. So a lease is removed by the first command at or after its end, and a reader compares its end with the
  replica's time. No "expire" command is needed, nor anyone to send it.
- **A snapshot is the application's bytes and nothing more**, so one made by another language or the command line loads too.
- **Publishing is off unless asked for.** With a default of ten minutes, 2,500 depots would upload four snapshots a second.
- **A second `Acquire` by the same holder is rejected.** If it succeeded, two processes that share a name by mistake would
  both hold one token. The rejection carries the lease, so a caller whose first attempt ended unknown still learns its token.
- **Requests are JSON**, so that `tidewater submit` and curl can make them. A search for the key comes before the decoder.

## Figures

`go test ./replica ./lease -run '^$' -bench .`, with one core, on a busy machine:

| | small | large |
| --- | --- | --- |
| `Replica.Submit`, 1 / 1,000 callers | 5.7 ms a call | 67,000 a second |
| `Acquire`, 1 / 1,000 callers | 5.6 ms a call | 64,000 a second |
| Applying a renewal, with 10 / 1,000,000 leases | 1.7 µs | 2.1 µs |
| Passing over another command of 1 KB | 0.36 µs | 0.38 µs |
| A snapshot and its restore | 33 µs | 3.7 s |

A lone caller waits for the end of a block, which comes every 5 ms at most. A snapshot of a million leases holds its
replica up for over a second, so such a table should be published by a replica that does nothing else.

The example went from 292 lines to 162, lost its database, and gained expiry, snapshots and a planner.
