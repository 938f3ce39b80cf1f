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
dropping it would leave the same hole. If the command is the last in the window and was never sent, it is refused instead.

## How it is checked

`TestThreeEndsUnderChaos` runs the real client, intake and sequencer in virtual time. It loses, delays and repeats batches,
flips the cores between serving, away and refusing, and steers three of four clients at random. At the end it orders every
stale batch once more. Each of 72,000 commands must be either at its index, in order, or refused and nowhere.

## Calls without an identity

For curl, a core names the command itself. It runs the ordinary client against its own intake, so there is no second
copy of numbering and resending. The price is that all such callers share one client's turn in the queue.

## A verdict meant for the process before

A core tells every session of a client what became of that client's entries. So a core that lags can give a resumed client
its predecessor's early verdict, and the client then ended with `ErrSequenceGap` for a gap that had been filled. It was found by
reading; `TestAnOldEarlyVerdictDoesNotEndAResumedClient` reproduces it.

| option | verdict |
| --- | --- |
| Tell a session only of its own attempts | Not built. An outcome does not say whose attempt it judged |
| Resend at once, and count the verdicts | Not built. The predecessor may have tried any number of times, and each resend logs the whole window |
| **Believe it once it has stood for 2 s** (4be0076) | Chosen. The usual resends bring the later verdict |

A true gap is now reported after 2 s or more, where it took one commit. It is no proof: old verdicts that are replayed over
more than 2 s would still end the client, with its commands' outcome unknown.
