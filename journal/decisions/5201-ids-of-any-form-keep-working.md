# Ids of any form keep working

**Problem.** Ids of lease attempts that are no UUIDs of version 7 were all refused for good once 262,144 had ended (journals 4251 and 4500). The manual of v0.5.0 asks only for a fresh id,
so a program that followed it would stop at a moment that nobody chose: two hours after `finalize`, or months.

A bounded table cannot tell a fresh id of that kind from one that it has forgotten. But what must not be granted is a *call* that its caller has given up, and a call has an age.

**Invariant.** No call is granted that was under way when its attempt ended.

**Decision.** `Claim` adds the start of its call to each request, as `began_ms`. The table keeps such attempts under the time of their end, forgets the earliest beyond 262,144, and then refuses
calls that began no later. That is all that v0.5.0 promised: "an unanswered call cannot take the name again". Older tables ignore the member.

| other options, only reasoned | why not |
|---|---|
| Refuse such ids from `finalize` on | The least code, and no limit. But every program that followed the manual loses its leases, at the one step that cannot be undone. The manual's own example had `bob-1` |
| Remember them all | 29 MB a day at one attempt a minute from 2,500 depots, in every replica and snapshot |
| Date a call by the replica's index, as journal 4500 suggested | A replica that has just started is far behind, so each program's first claim would be refused |
| Date it by the machine's clock alone | A slow clock would be refused. So the later of the clock and the replica's time counts. A fast clock protects a call that much less |

**Given up.** A new call with an id that ended 262,144 attempts ago is a new attempt. So is a request of a program that writes its own, without `began_ms`. Neither makes two holders. UUIDs of version 7 have no such limit.

**Cost.** The list is searched from end to end for such an id, since it is in order of time. That is 4 MB when full, about as much as an insertion among the dated moves.
