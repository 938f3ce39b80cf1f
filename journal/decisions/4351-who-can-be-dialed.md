# Passing on only the addresses that were reached

**Journal 4640 has replaced this choice.** The figures are of commit 5d3ea837.

**Problem.** Contacts spread whether or not anybody had reached them. A depot behind NAT called other depots' private
addresses three times a second, for good, and those flushed the few hubs from every book.

**Choice.** A node that has had a call knows that it can be dialed, and says so in each Status. Until then it asks a
neighbor that it dialed to call back: at once, after 2 s, and four times later each time, up to 10 minutes. That is one
handshake for each node, where a call back on every link would double them all. A release that does not tell counts as reached,
as it did before, and ignores the request.

## What failed: the strict rule

A call back takes 2.5 round trips. In a cold start across a long link, a crowd did not hear of itself meanwhile, spent its
dials on the cores' region, and imported. The table has the worst wait in ms of draw 300103 (103 receivers, 248 ms from
the cores), in the first second after its warm-up.

| variant | seeds | worst waits |
| --- | --- | --- |
| v0.5.0 | 12 | 274 to 1,662 |
| Strict, with contacts sent again after the call back | 4 | All late, up to 5,657 in the whole run |
| Newcomers named at first hand only | 8 | 301 to 2,088; two late |
| The same, with the full view before the call has come | 4 | Three or four late, up to 13,271 |
| The small view for a second longer | 8 | 282 to 2,067; one late |
| **Newcomers passed on at second hand too** | 8 | 264 to 1,064 |

I first blamed the statuses that tell of the call, then the second list of contacts, then the time for which a node counts as
new. Leaving out or changing each gained nothing.

So there is one exception. A node names those whose call is under way, apart from the rest, if none of its neighbors
has waited for one in vain. Others pass them on only in their own first 4 s, call each once at most, and forget them if they are
not reached themselves. A core or hub that has depots behind NAT names none.
