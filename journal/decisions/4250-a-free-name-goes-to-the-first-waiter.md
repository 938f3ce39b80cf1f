# A free name goes to the first waiter

**Problem.** Format 6 guessed from repeats who was alive, by a notice for each waiter, turns that shrank with the place, and a last
request that passed the line by time alone. Three marked tests showed the cost: a wait that ended in an outage passed earlier waiters,
a prompt repeat lost its place, and calls that hung up starved everybody. A patch of the first made the third worse
([3120](3120-a-last-request-passed-earlier-waiters.md)).

**Invariant.** Only the first in line is granted a free name. A place ends by a grant, by its caller's word, or by silence through a roll call.

| option | outcome |
| --- | --- |
| Grant the head a real lease of one turn, which it renews (the study's) | Only reasoned. The client would need one protocol for format 6 and another for 7. The dead would draw tokens and show as holders |
| End a turn at the first request after its time | Only reasoned. One outage then costs a live head its place, which `TestAnOutageKeepsTheLine` forbids |
| One turn for each dead waiter, or for each dead client id | Only reasoned. 20 dead processes cost 40 s, where a test allows 8. One silent caller of a lease service would cost all its callers their places |
| **The head asks again. If it does not, one roll call for the whole line** | Taken |

The waiter's protocol is that of format 6: repeat the `acquire` when the table says so. So one client serves through the upgrade, and only
the time at which it wakes depends on the format. A waiter is silent only if others got through at both ends of 1.5 s, and the first of those came
when it was due. All silent ones at the front go together. Those further back stay, since they are in nobody's way yet.

A roll call alone does not end the starvation: calls that hang up within a turn answer it, and are dead when their turn comes. So a call that ends says
`leave`. A withdrawal would end the attempt, and dropping the place would send a caller who polls with one id to the back each time. So the place is
kept but marked, and goes if its turn comes. Format 6 rejects `leave`, which changes nothing. Its last request is still sent there, and lives with its frozen rules.

**Numbers,** in virtual time. 200 waiters take 3 commands each, and 4 each behind 20 dead, as before. On a grid of 66 pairs like that of 3120, no sound
caller starves. `finalize` at any of 154 moments keeps the order.

**A wrong guess.** I first woke the waiters only when the head or the turn changed. Each that had been the first to answer then also asked at the roll call's end: 841
commands in place of 800. They now wake when the first to have answered changes.

**Cost.** A caller who does not wait no longer passes a waiter that died an hour ago, since that hour may have been an outage. Its request begins the roll call, and
one 1.5 s later gets the name. An outage that begins between the first answer to a roll call and a live waiter's own can still cost that one its place.

**The change of format.** The whole table changes at the first request of format 7. At the first command it could not, since replicas read different keys.
