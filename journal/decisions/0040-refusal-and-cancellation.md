# When a client may say "refused"

A refused command must never be delivered. But a client resends to other cores, so one core's refusal proves nothing, and
the cores commit a client's commands only in turn, so a refused command leaves a hole that the ones behind it wait for.

## Options

| option | why not |
| --- | --- |
| Fill the hole with a no-op under the refused number | The no-op must be logged, and the cores refuse because they cannot log |
| Take a new identity after a refusal | Registering needs the log too, and the order between the two identities is lost |
| Give the number to the next command at once | Command n+1 may sit in a batch as "ahead of its turn". Once another n commits it commits too, whatever the caller was told |
| A core refuses everything after its first refusal, until the client resets the call | Works, but needs a reset message and state on both sides, and still needs the count below |

Chosen: the client counts, for each command, the attempts that no core has refused. It refuses only the run of commands at
the *back* of its window whose count is zero, and reuses their numbers. Nothing with those numbers is in any log or on
any wire, so the reuse is safe. Commands further ahead keep waiting, and those behind them are refused without waiting
for them. A resumed client starts its first 8,192 numbers at a count of one, because an earlier process may have sent them.

The client says "refused" only when no core serves and one refuses. One core with a full disk costs a move, not an error.

## Cancellation

A caller that stops waiting cannot take a sent command back. The client returns "unknown" and goes on sending it, since
dropping it would leave the same hole. If neither it nor any behind it can be in a log, it is refused instead.

**A wrong guess:** that the client's own count settles such a command. The cores could refuse it after its caller had been
told "unknown" with its name, and the name then went to other bytes. The independent check found that. Telling the name now
counts as an attempt that is never refused.

## How it is checked

`TestThreeEndsUnderChaos` runs the real client, intake and sequencer in virtual time. It loses, delays and repeats batches,
flips the cores between serving, away and refusing, and steers three of four clients at random. At the end it orders every
stale batch once more. Each of 72,000 commands must be either at its index, in order, or refused and nowhere.

## Calls without an identity

For curl, a core names the command itself. It runs the ordinary client against its own intake, so there is no second
copy of numbering and resending. The price is that all such callers of one holder share one client's turn in the queue.

## A verdict meant for the process before

A core tells every session of a client what became of that client's entries. So a core that lags can give a resumed client
its predecessor's early verdict, and the client then ended with `ErrSequenceGap` for a gap that had been filled. A `Submit`
call could likewise be told "early", which is a refusal, and then be committed. Both were found by reading.

| option | verdict |
| --- | --- |
| Resend at once, and count the verdicts | Not built. The predecessor may have tried any number of times, and each resend logs the whole window |
| Believe it once it has stood for 2 s (4be0076) | The first fix, now removed. Old verdicts that were replayed over more than 2 s still ended the client, and a true gap took 2 s to report |
| Mark each outcome with its batch, and tell a session only of its own | Not built. The intake would keep a list of runs for each open batch, and a client would be safe only once every core was upgraded |
| Register, and trust what is answered after the new id | Not built. It uses up an id, and a response does not order its id against its answers |
| **Probe** | Chosen |

A probe is an empty command under a random number above 2^62. The sequencer judges it early like any other, and names the
number that it expects; the random number says whose attempt that was. The probe is made after the predecessor's last
acknowledgment, so it is ordered behind that commit. No format changes, and cores of 219af10 answer it. A true gap takes
two commits to report.

A `Submit` call also needs its probe to be ordered behind its own attempt. A core's batches can overtake each other in a
takeover, and the core then says "resend". That word used to follow the outcomes in a second call, so a session could
slip in between; both now come under one lock.
