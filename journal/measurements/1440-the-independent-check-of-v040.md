# The independent check of v0.4.0

The promises were listed from the brief and the manual. A harness that shares no code with the lab or the audit's
checker recorded what clients sent and got back, and checked the record against 75 rules.

**No run lost, repeated or reordered a command. But the check of 591d715 was not clean:** one reader got a needless
`EpochError`, and the run with random tuning never began.

## The runs

Each check is four runs of 7 cores, 14 receivers and two archive writers on six busy processors, at a few hundred
commands a second, of 0 bytes to 1 MiB with uneven keys. They deal lost disks, blackouts and spares; four kinds of
restore; faults under random tuning; and faults of a minority, with the 2 s timed. Receivers and applications fail too.

| commit | seed | commands | deliveries | faults | doctored records caught |
|---|---|---|---|---|---|
| 793653d | 1 | 103,675 | 1,745,446 | 132 | 28 of 29 |
| 591d715 | 2 | 81,857 | 1,377,648 | 96 | 29 of 29 |

## The promises

| promise | checked by | cases at 793653d |
|---|---|---|
| An acknowledged command stays, with its bytes, key and sender | Each acknowledgment against what readers got | 105,296 |
| A later command gets a higher index | The times of sends and acknowledgments | 105,296 |
| One order, with no gap, repeat or mix of histories | Each reader against all others | 1,745,446 |
| Delivery within 2 s | Untouched receivers while a minority fails; the worst took 0.51 s, and 0.85 s at 591d715 | 57,224 |
| A minority commits nothing, and gives no read index | Calls during cuts, and with four cores down | 1,785 and 126 |
| No tuning changes a delivery | The same rules, with tuning drawn anew every 300 ms | 19,125 commands |
| Packing changes no byte | Checksums of random, zero, text and mixed commands | 103,675 |
| A refused command is never delivered | A search of the histories | 4,696 |
| Sessions submit once | Numbers across kills, and restored last numbers | 21,376 and 8 |
| One trim point | All cores asked, after missed trims and restores | 9 |
| Restores wait for a signature, and end where asked | From a backup, to an index, to a time, and from the last disk | 4 |
| Spares end a blackout | At the same address, and at another while the former machines return | 2 |
| The archive lacks nothing | Its export against the readers, after trims and killed writers | 99,335 |
| Filters hide nothing, and barred keys are refused | Subscriptions against the whole stream, and submits | 412 and 4,498 |
| A read index and `Sync` miss nothing | Earlier acknowledgments | 13,557 and 5,046 |
| `await` says yes only if all have applied | The workers' own records | 1,018 |
| Renewals need no copied file | Nodes and a client with certificates of 60 s | 16 and 3 |
| Replicas agree, and leases are linearizable | A hash chain, and a model | 291 and 7,191 |

## What failed

- **A needless `EpochError`.** A restore from the last disk brought two `accepted` commands back under the new epoch. A
  JSON reader that kept no proof had one of them, and was told to undo it. A reader with a proof went on. That is safe,
  but the manual named the case only for blackouts, and now names this one too.
- **Random tuning changed the lead about 30 times a second,** at both commits. The harness waited for all seven cores to
  be ready at once before it began, which is not promised under forced tuning.
- **The checker missed a hidden command** in a doctored filter, because an older history without those indexes matched.
  It also called its own closing command unsent. Both were mended before the check of 591d715.

## Not checked

The peak rate, large fleets and delay on links. Dropped unsynced writes, full or hung disks, and wrong clocks. Packing
levels 0 and 1. Overload and fairness, lying receivers, roles and limits. Adding and removing cores, retentions, old
copies of most disks, buckets and upgrades. Several workers at one depot, the lease service, the fleet's view and alerts.
