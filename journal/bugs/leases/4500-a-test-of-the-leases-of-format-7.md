# A test of the leases of format 7

An independent test by a model, which had not written [the line](../../decisions/4250-a-free-name-goes-to-the-first-waiter.md) or
[the memory of attempts](../../decisions/4251-forgetting-an-attempt-refuses-it.md). It found no two holders, no falling token and no ended attempt that was granted.
The table of v0.5.0 and the new one gave the same verdicts and snapshots in formats 5 and 6, over 3,000 random logs of 500 commands.

**An outage cost a waiter its place,** in 2 of 3 runs on real processes. It waited in calls of 3 s with one id. A call and the lease both ended while no core led,
so its `leave` was committed on a free name, just before its repeat, and dropped it. A `leave` on a free name now counts only from a waiter that has asked in this turn.
Any other is left to the roll call, which costs 2 s once for all of them. A grace for every waiter that has left was only reasoned: callers who hang up sooner than
the grace would again keep the name from each other. A first script paused only the followers and showed nothing, presumably because the leader had ordered the `leave` while the name was held.

**One fast clock had every other caller refused.** Ids could be an hour ahead, and the table forgets the oldest first. So 88 attempts a second from a clock that is 50 minutes
ahead fill it, and the first one forgotten refuses every id of the present. **And 9 of 640 random GUIDs were refused,** since one in 64 looks like a UUID of version 7,
nearly always from the far future. One rule mends both: ids that are over a minute ahead may take half of the table, however far ahead, and only then are they refused.
A plain limit of a minute would have refused more callers that do no harm. About one random GUID in 10,000 still looks like an old UUID, and is told to make a new one.

**Ids without a date stop working for good,** after 262,144 attempts: under two hours if 2,500 depots make one a minute. That stays, as a known issue. A bounded table cannot
tell a fresh id of that kind from one that it has forgotten, so it either refuses the first or grants the second. The other choice was only reasoned: the client adds to each request
the index at which its call began, and forgetting refuses the calls that are as old. Ids of any form would then work for ever, by no clock. But a new call with an id
that ended 262,144 attempts ago would be granted, which is the wrong answer that the design set out to end.
