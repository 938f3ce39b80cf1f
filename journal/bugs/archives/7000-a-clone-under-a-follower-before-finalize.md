# A clone that was mounted under a follower released commands before `finalize`

Entry 6000 left this open. In format 6 the log has no token, and the time of the last report stands in for one. A follower that gets a clone
copies into it, and so makes it as new as the report.

## Invariant

Nobody releases commands by a store that a running writer has seen to be another copy.

## Options

| option | outcome |
|---|---|
| Release nothing until `finalize` | The retention must go on while an upgrade rolls |
| An object for each reported time, which the next report needs | A writer of v0.5.0 reports without one, so a sound archive would be refused after each roll back |
| Notice that the store's end has gone back | An idle follower moves the end once a minute. And a restart forgets it |
| A token in the writer's memory | It notices within 10 s, but a restart forgets it too |
| **That, and a mark in the clone before any run is stored there** | The mark outlasts the writer, and stays with the copy that it is about. The original has none, so mounting it again resumes the retention |

The writer's tokens have the lowest epoch, so they never pass for one of the log's. Two writers at one store accept each other's higher ranks.
It costs one listing for each run, until the first exchange in format 7. A store that takes no token is still known by the last one.

Twenty runs of the tests found two faults in my first version. A follower that still ran marked the store again after `--replace`, so the mark now names the token that
it missed, and `--replace` stores that. And a clone that came between the check and the new token got that token, so the check is repeated after it.
One run in 40 still failed. A writer that misses runs takes its claim back, which also wipes the reported time, so it now marks the store before that too.

## What is left

A clone that is mounted between that listing and the run's `put`, under a writer that dies before its next listing. No writer has then seen anything,
so it is the pair of worlds in entry 5100.

## The limits, read a second time

Somebody who wrote none of 5100 to 6001 tried to break their arguments, by reading.

| case | verdict | now |
|---|---|---|
| A clone that is written first | A true limit. A volume's UUID, inode times, a machine id, a lease and a wait all fail | In the guarantees' limits |
| One worker taken for two; the needless undo | True limits, and on the safe side | The same |
| A clone after a restore | Only in part. A restore from the archive could record its newest token, and one word from the operator for each restore would keep an unattended follower from choosing | A known issue |
| Two workers taken for one; client ids in format 6 | Limits of what v0.5.0 promised, and not on the safe side | Known issues |
| `verify` with only `witnessed` | A limit only before `finalize` | The first run in format 7 deletes the traces, so a later copy that is cut fails. For an earlier one `verify` says that it cannot tell |
