# Waiting in line, and a Hold that holds

**The problem.** Every waiter asked again at each release: 200 commands a grant with 400 callers. Each waiter also ran a function at
each change of its replica, so a standby for 10,000 names starved it.

## The line

| option | why not |
| --- | --- |
| Grant to the first in line at the release | A dead waiter blocks the name for its whole time to live. `Hold` counts from when it asked, so it would have to renew before it works anyway |
| Places that expire unless renewed | 2,500 standbys of a 10 s lease would send 750 commands a second, to the whole fleet, while nothing happens |
| **Keep a free name for the first in line to claim** | Chosen. Waiting is free, and a grant is three commands |

With equal turns of 2 s, the 400 waiters of one dead process would cost 800 s. Turns that open for twice as many at each step cost little, but
lose the order within a step. The k-th turn lasts 1/k, which keeps the order and costs 13 s. None of these was built but the last.

An idle stream tells its time only every 1 to 10 s, which would open many turns at once. So a waiter also sets a timer by its own clock.
A request that comes too early is only rejected.

One `Await` for each client reads the table's recent changes, and looks only at the waiters of those names.

| script | f31d17d, as reported | now |
| --- | --- | --- |
| `lock_herd`: commands for each of 400 grants | 200 | 3 |
| `many_leases`: names that the standby gets, of 10,000 | none | all, by the time the last could end |

## Hold

- **A release** is watched for as the line is.
- **Slow verdicts.** One renewal at a time needs two verdicts within the safe time, 1.5 s for a lease of 2 s. Asking the table for a longer
  lease would have been simpler, but delays the next holder beyond what the caller chose. Renewals now overlap, so one verdict must fit. If none does, four
  rounds in a row, `Hold` says so.
- **Cancelled in a stall,** it does not know its token. Each attempt has an id, and a client's commands keep their order, so a withdrawal by id always
  comes after the grant. A caller that gives its own id withdraws for itself: otherwise the withdrawal of a broken call could end the lease that its retry got at another node.
- **A slow snapshot.** Renewing on the cores' acknowledgment alone would keep the lease, but the holder would be blind to a release. An interface for
  freezing the state helps only those who implement it; it is there too, as `replica.Freezer`, since nothing else can unblock an application's own verdicts.
  For all others, `Hold` gets a second replica of a copy of the table, for as long as the first is behind. `Table` is no `Freezer`: a state that embeds it
  would inherit the method, and publish the table alone.
