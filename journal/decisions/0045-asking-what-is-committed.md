# Asking what is committed

Two faults had one cause: the only way to learn a command's fate was to log it again.

**A low disk.** A client that left a core was no longer told its outcomes, and every other core refused the resend. Committed
commands had no answer until there was space.

**Resuming after a refusal.** B is refused, C gets its number, and the application crashes with neither result stored. It sends
B and C again, as 2 and 3. B was acknowledged with C's index, and C delivered twice.

| option | verdict |
| --- | --- |
| A core goes on answering a client that has left | Not built. It does not help after a lost connection or a crash |
| Digests alone | Not enough. B gets an error, but C is already on its way as 3 |
| A resumed client sends one command at a time | Not built. A window of 8,192 would take minutes |
| **`recall_from`: a core reads out its table** | Chosen, for both. It logs nothing, and what it says stays true |

A resumed client first sends a probe, to learn which number comes next. It recalls all up to there, and matches its commands
against the digests without sending them. One that does not match is refused and takes no number, as the first time.

That leaves an attempt of the dead process that is ordered after the probe. It is harmless if both processes number alike, so
a client now sends nothing under a refused command's number until that command's `done` has returned. An application that
stores a refusal later than that, against the recipe, can still meet such an attempt. It then gets `ErrConflict`, never a wrong
index, but a later command may be committed twice. A batch could name the digest that each run must follow; that was not built,
as it costs every batch 8 bytes a client.

A core used to drop the queued commands of a client that left without a word, so the client had to count them as perhaps logged,
and could never call them refused. The core now says `WITHDRAWN`. With all this, five rounds of filling the disks under load each
ended within 1 s, with as many commands acknowledged as committed.

## resource_exhausted

gRPC libraries make this code themselves, for instance when an answer is too large. `aborted` for every refusal would have been
sure by its code alone, but programs that tell a full disk from a core that is away would have broken. The node adds a detail instead.
