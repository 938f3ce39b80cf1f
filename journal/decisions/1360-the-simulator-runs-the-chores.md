# The simulator runs the server's chores

**Problem.** After entry 1201 the simulator shared the decisions about snapshots, but had its own code to fetch, sweep,
publish, trim, reread, store fills and ask for changes of the cores. The order of the steps and the waits between them
are where such code goes wrong, and the simulator ran none of the server's.

| Option | Verdict |
| --- | --- |
| More state machines with two drivers, as in entry 1201 | Each wait becomes a state, and both drivers stay. Not built |
| The server's goroutines under `synctest` | A seed would not replay |
| **The server's blocking code, as coroutines** | Chosen |

`task.Scheduler` is how that code starts a goroutine, waits, reads the clock and draws a number. The server's is Go's
own. The simulator's runs each task under `iter.Pull`, one at a time, and holds one up at random when it could go on. A
paused or killed process is one that is not resumed. The chores moved from `core` to `steward`. The keeper's HTTP client
gets a transport that calls another keeper's handler. `Publication` is a plain function again.

Statements that 200 seeds cover, of whole packages:

| Package | Before | After |
| --- | --- | --- |
| `steward` | none, as part of `core` | 223 of 259 |
| `snapshot` | 159 of 859 | 706 of 865 |
| `trim` | 52 of 116 | 125 of 134 |
| `repair` | 29 of 32 | 29 of 32 |
| `core` | none | none |

The largest part left in `snapshot` is the clients' API. `core` keeps the sockets, the writer, the turn around `paxos`,
why a core is away, the check of a revocation, and what readers are told of a lost block. A simulated snapshot has one
byte, so no fetch changes its peer halfway.

**Cost.** The code was meant to shrink, and grew by about 450 lines: the simulator's copies went, but two schedulers,
their wiring and three new checks came. The tasks take about a seventh of a seed's processor time. Of 200 seeds'
publications, 1,926 are acknowledged where 2,564 were: the server refuses more than the copy did, and calls now fail.

**A bug.** After its change was granted, a request to change the cores looked at the list again, and proposed once more
if that differed. A core that was paused in between thus undid a later request's move. It showed while the simulator's
rule for lists was rewritten, and a scene confirmed it. 700 random seeds had not met it. A request now ends with its
grant.

**Planted defects.**

| Defect | First seed |
| --- | --- |
| A refused motion passes for granted; a fill is not stored | 1 |
| A sweep waits for no decision; readers lose the command at the trim point; a spare's record drops its seat; a reread never counts | 2 |
| An operator's trim passes the snapshots | 3 |
| Facts count before the log has them | 5 |
| A publisher hears one core too few | 24 |
| A scrub reads nothing | 44 |
| A change that is not decided passes for done | 47 |
| No checkpoint is asked for after a hole; checkpoints are not stored; the files are not listed; a silent peer counts as one that lacks a snapshot | none of 60 |

The last row's code runs, but 60 seeds do not show that it matters. Those that break safety are in the test of planted defects.

**What failed.**
- With a beat for each call between keepers, failed fetches queued behind each other, and a mended cluster took up to
  16 s to settle. Bytes linger for beats here, and publishers come several times a second. A call now takes an eighth of that.
- A publisher that hears one core too few passed 100 seeds, until calls could be lost.
- The server has no wait between a retention's plan and its motion, so nothing crossed them. The simulator holds that
  motion up, as it did before.
- Tasks first drew from the world's random source. That alone failed three scenes that measure time, whose bounds
  therefore hold for their own draws and not for all. Tasks now have a source of their own.
- The simulator first took a disk for mended after a scrub that had found it full. One seed in 2,000 showed that.
