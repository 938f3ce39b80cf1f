# Workers are declared

**Problem.** A receiver deduced its workers from connections, timing and keys: how many had run at once, which posts they filled, and which call was whose.
Five known issues and three wrong answers came from those guesses. Each report also counted all workers of its name under the lock that each block needs, so
100 workers with 20 keys each made every reader of their receiver up to 10 s late.

**Invariant.** A worker is a node, a name and an id, in the roster until an operator retires it. A depot's answer counts only if it speaks for exactly the declared workers,
with their credentials. That is `verdict` in `fleet/verdict.go`, and a model tests it. The receiver need not know the roster to be right: it says for whom it speaks, and the core compares.

## The record

Format 6 can express all of it, so there is no new motion, and ids work before `finalize`.

| fact | stored as |
|---|---|
| A worker with an id | The subscription `NAME/ID`, with its own generation and holder. The frozen rules cut a key at its first slash |
| A worker without one | The subscription `NAME`, once that has a holder |
| An excuse | A retired generation of `NAME` |
| A shared worker | `Workers` above 1, which is also what v0.5.0 has stored for several workers |

`NAME` is expected wherever an id is. Otherwise a core of v0.5.0 would pass a dead depot that has only workers with ids.

**Weighed.**

- A new motion with a table of workers needs format 7. The check before `finalize` would then depend on what only `finalize` allows.
- An id as a post, `HOLDER/ID`, fits format 6 too. But posts only grow, so one worker cannot be retired, and after a rollback nobody would fill them.
- A worker's format in the log would need a new generation at each upgrade. Silence serves as well: the check doubts a declared worker that has not spoken since its receiver's start.
- Keys in the record would make a change of keys wait for a majority, and decide nothing once ids exist.

## Programs without ids

To end the earlier process also where there is no id is the simplest rule, and it lost. A Go program of v0.5.0 takes the error for a failed node and stops reading, in the middle of an
upgrade. Two shards under a supervisor would end each other in turn, and `await` would say yes for whichever ran.

To say no only while two run lost too: the yes comes just when one of them dies.

So two that are seen to work at once mark the worker as shared, in the log, until it is retired. The evidence is one comparison: the earlier process speaks, or hangs up, over 1 s after the later began.
A caller in JSON counts only once it has been given a command. In an outage such a caller tries other receivers, and that had left `await` at `short` for good.

## What failed on the way

- **A retirement that asks nobody** was 107 lines shorter. But a retirement now excuses, so a depot that died within 2 s of one was passed for good. The core asks again, for names only.
- **No place at all for guests.** A worker that had never reached its first address was then passed by `await` and the retention while it ran, stuck, at its standby. It now counts there while it lacks the index, and is never adopted.
- **Recording each new worker at once** made 113 motions for 200 depots, against 35. The roster's rest of 2 s is now cut short only while somebody awaits.
- **A shared worker failed `status --check` at once.** The rolling test then waited for ever, as an operator's script would. It fails that check only from format 7 on.

## The roll

A core of v0.5.0 says `short` of every new receiver, since the answer lacks the count that it wants. To satisfy it would take its posts, so that no stands. Its yes leaves out depots that never ran
the name, so a new client accepts it only with `--declared`. A new core takes an old receiver's answer for one worker without an id.

## Numbers

`BenchmarkReport` takes 372 ns with 1 worker and 366 ns with 100. Beside 100 workers with 20 keys each, another reader was at most 0.1 s behind if they had ids, and 0.6 s in a busier run without. Each is one run, on four shared processors.

**Given up.** Two processes without ids that never overlap, or give one instance, may pass for one. A worker that ends before any node has declared it is not missed.
A node has room for 128 workers, where one name could have 512. Names at cores are no longer handed back after a restore; the cores were `unknown` until vouched for in any case.
