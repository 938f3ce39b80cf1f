# A clock for leases

**The problem.** Leases ran on the time of commands, which follows the cores' wall clocks ([65](0065-agreed-time.md)). That failed in four ways:

- After all cores had paused, a grant was dated 2.75 s before its request, and two callers of `Hold` worked at once.
- When most clocks jumped ahead, every lease ended at once.
- When they came back, the time stood still, and no lease ended.
- A leader waited a second for its first idle block, so under faster elections there was none.

A date must catch up after an outage, and a lease's clock must never leap. One number cannot do both, so there are two.
`internal/paxos/lease.go` has the argument for the new one.

## Options

| option | verdict |
| --- | --- |
| Keep one time, and have a majority confirm each reading | A round trip on the commit path, and a jump of most clocks still ends every lease. Not built |
| Keep one time, and limit its rate | After an hour's outage every command would be dated an hour early, for good. Not built |
| Each core carries the last value's time forward, and the leader stamps with its own estimate | A restarted leader dates a grant by a low estimate, and the next leader leaps to a high one. Not built |
| Sum the leader's monotonic time, and count nothing between leaders | Safe, but planted it lost 1.3 s of 2.3 s in five elections |
| Sum steps, each from when its leader knew the values before it | Planted, and unsafe: seed 5 counted 953 ms in 877 |
| The same, but a step counts only after the very values that it was measured from | Chosen |

**A wrong guess:** that the fifth option's flaw would take a rare run of three leaders. Paxos may decide an old leader's
value after another leader's, and the fifth seed had that. The cure is a digest of the values so far, the trail. It is
in the header because a core that installs blocks must get the same state as one that applies slots.

**A second one:** that a ledger need only say how long its sender has known the applied values. A script lost a whole
minute, because the last value was accepted and not yet applied. So the age covers the accepts too.

**The server read its clock before it took requests in.** A pause between the two would have dated a grant early, whatever
the machine did. It now reads the clock again before it polls. No test hits that window.

## What it costs

No message and no round trip. A header grows by 19 bytes, a value by about 10, and a command in gRPC by 9. The field
there is a number, since a `Timestamp` in each command had cost readers nearly half again (65). A new leader of an idle
stream adds about six empty blocks.

Time in which all cores are stopped is not counted, so a lease outlasts an outage by what it had left. Only a wall clock
could measure that time, and a jump would look the same.

Monotonic clocks are trusted. A leader whose monotonic clock leaps ends leases early by that much. A majority could check
a long step against the ages that they report, but then a slow link would lose time, and many short steps would pass. Not built.

## The date of a command

It had the same flaw after a pause: statuses that had waited in the leader's sockets counted as new readings. A status
echoes the receiver's own clock, which shows how old it may be. One whose echo is over half a second old no longer counts.

The first version took the echo only from cores that were not deaf to the leader, as the round trip's estimate does. The test
with real processes then failed once, with the old 2.76 s. A leader that stops a moment before the others makes them deaf to it.
A deaf core now echoes the last status that reached it by any route, and every echo counts.

**A block that fills still kept the old time.** With tiny bounds, seeds 25, 62, 83 and 334 of the first 384 dated a command over
a second early: a full block ends whatever the leader says. A leader that has lost touch now has an empty value decided before it
orders any batch, and all 384 pass. Holding back only the values that could fill a block was not built, since the leader would have
to foresee each of the sequencer's bounds. Seed 117034, with the real bounds, dated a command 1.02 s early for [another reason](0185-three-kinds-of-stale-news.md).
