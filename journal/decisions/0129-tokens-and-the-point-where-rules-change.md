# Tokens, and the point where the rules of leases change

**The problem.** A token was its command's index, and a restore hands indexes out again: two holders both got token 2. Requests
were recognized by a search for `"lease"` and then a decoder that ignores case, and a token given as a string made a renewal void.
Mending either changes verdicts, and a stored log must keep the ones that it had.

## The point

| option | why not |
| --- | --- |
| A version in each request | A program that submits requests itself would keep the old faults for ever |
| A command that switches the table | Somebody must send it, and until then a renewal with a string token is still void |
| **The first command that has a lease time** | Chosen. The cores stamp it, so it is stored and the same everywhere. No old replica can read past it, since old nodes refuse new ones |

Only the parser exists twice. `lease/testdata/format-2.jsonl` has 400 commands of 22 shapes, with the verdicts, expiries and 16 snapshots
that f31d17d made of them. They replay equal, the snapshots byte for byte. The texts of `ErrInvalid` are not compared.

## The token

| option | why not |
| --- | --- |
| Epoch and index | It needs 53 bits more than a token has, and a restore gives earlier commands its own epoch, so a replay would draw other tokens |
| Time plus index, with no state | A restore that loses a day at 100,000 commands a second takes the sum back by 8,600 s |
| A hash | It does not rise, so it fences nothing |
| **The time in microseconds, above the last token** | Chosen. It stays below 2^53 until 2255 |

After a rollback of every disk nothing stored is left to tell the histories apart, so any answer rests on a clock or on chance, as epochs do.
The first draft took `max(last + 1, time)`. But the wall's time stands still after most clocks have jumped ahead, and a backup from that
stretch would count the same tokens again. So the step is one plus half the lease time since the last grant. With the whole of it, tokens
that had got ahead would stay ahead. In that state tokens can fall across a restore, and two meet only by a coincidence of microseconds.

A submitter that is told only its index can still renew and release by it. That is limited to leases whose request had no `id`, so an index
from a lost history never matches a lease that the Go client or the service took.

The verdict on a grant is a nil error, and a token no longer follows from the result. So the table remembers its last 16,384 changes, outside
the replicated state. A callback on the table was the first idea: an application's `Restore` that assigns the whole struct would drop it.
