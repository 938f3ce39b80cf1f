# A receiver submits for its applications

**Problem.** A program outside Go needed a route to every core and its own failover. The Node example waited 5 s at a hung core.

**Invariants.** The receiver keeps nothing that a crash could lose. The cores alone say whose an id or a session is. A call is
refused only if every attempt at it was refused, or never had a connection.

## Two paths

- **Without an id,** all callers share one Go client, which batches, resends under its own numbers, and fails over.
- **With an id or a session,** the call goes to a core as it is, over HTTP/2. It is safe to repeat, and the core's answer is the caller's.

A Go client for each id was weighed and not built. It costs two links for each id, and would have had to learn repeats, numbers out of
turn and conflicts, which a core already judges. Several ids on one pipeline would batch better, but a call there has one client by design.
`Pipeline` is not served: its caller must do the resending anyway, and can have its bytes carried ([7301](7301-a-receiver-carries.md)).

The shared client also chooses the core for the second path. `submit.Guide` shows those calls to its policy as work that waits.
In virtual time a hung core cost such a call 1.18 s without that, and under 25 ms with it.

## Whose an id is

| option | why not |
| --- | --- |
| A table at the receiver | It is lost with the disk, and two receivers would differ |
| The caller's name as a prefix of the session's | It does not cover ids from `Register`, and takes from the name's 63 bytes |
| A MAC in the id or the turn | An id has no room, and it needs a shared secret |
| The caller's own name as the owner | Any client could claim to act for another, and take its sessions |
| The pair of names, with the caller's as plain text | Any client could make up 16 callers, and fill the table of sessions |
| **The pair, with the caller named by its certificate** | Chosen |

A batch already has the owner apart from the sender's name, so the replicated rules did not change, and nothing waits for `finalize`.
The queue's shares stay by the file's name. Such a call has a path of its own, since a core of v0.5.0 would ignore a header and give the
id to the file's name. Three cores of v0.5.0 took commands without an id and `Await`, and the other calls were refused with the reason.

## Wrong guesses

- An attempt was first cancelled when the policy moved. But it also moves between healthy cores, which turned a plain
  `PERMISSION_DENIED` into "unknown". The attempt that is left now has 250 ms more, beside the new one.
- I took the receiver's list of seeds and cores to have the cores. It has them only once an operator has changed them, so a depot
  with a hub as its seed had none. Services now also hear of those that a core has named to the reporter.
- `Await` chose a live core, and then waited there for its whole timeout. It now asks for a read index every 200 ms, and moves when
  another core gives it. Go clients gain the same.

## Measured

Real processes on loopback, three cores, JSON from one Node process. The machine lost 60% and more of its time to steal, so the rates say only
how the ways compare, and roughly. They are three alternating runs of 3 s, with 64 callers and the handshakes included.

| way | commands/s |
| --- | --- |
| At a core, without an id | 431, 274, 244 |
| Through the receiver, without an id | 403, 244, 365 |
| Through the receiver, with ids | 198, 173, 341 |
| Carried, without an id | 91, 183, 486 |

With each core paused in turn under 8 callers, the worst call took 344 ms without an id and 93 ms with one, in one run each.
With two receivers of one file killed and wiped six times in turn, and a core paused each time, 16 callers with ids sent again after 654 errors.
The log then had exactly the 2,300 commands that were acknowledged, each at its index.

## Left

- A caller that reaches receivers with 16 different files has 16 shares of the table of sessions, which is all of it.
- A command of over 256 KiB without an id, or a condition on a position past the end, held up the others in the shared pipeline, until 7660.
- After a restore, the commands without an id that are then under way, or else the first, end unknown. The next has a new client.
