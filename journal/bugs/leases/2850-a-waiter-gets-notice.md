# A waiter gets notice before it loses its place

**Found by** an independent test of the clients, by a model. [2015](2015-an-outage-reorders-the-waiters.md) has how it showed.

**Cause.** Turns passed by lease time alone, which runs through an outage. A table cannot tell an outage from an idle stream.

**Invariant.** A waiter loses its place only if another caller's request was committed when its own was overdue, and it then
stayed silent through a notice. A free name goes to no waiter but the first.

**Fix,** in format 6: `lease/notice.go`. A waiter asks after a quarter of the time to its turn. That gives notice to those
ahead who have not asked, for the other three quarters. So a dead waiter costs 2 s as before, and after an outage the first has
1.5 s to get its request through.

**Options that I gave up,** on paper.

- Count the turns from the first command after the lease's end. Replicas that read different keys see different commands, and a
  release just before an outage would start the turns all the same.
- Begin the turns anew when a request comes late. With many waiters, somebody is on time whenever the outage ends.
- Begin anew whenever the first waiter goes. A caller who polls then makes a thousand dead waiters cost minutes.

**What the fix broke.** A test by a model ran a job that waits 1 s under a fresh id, and keeps its place when that runs out. Each run became
the next one's dead waiter, for a day. A `Claim` with less patience than a turn now asks once more, as one who does not wait. Test:
`TestShortWaitsGetAFreeNameBehindOneThatRanOut`.

**Costs.** Behind a dead or slow first waiter, each of those whose quarter passes sends one more command: about 30 behind one
dead waiter. A line is kept for a day after its last turn, so a waiter who comes within that day waits 1.5 s for a dead one. A
caller who does not wait is no part of the order: it gets the name once the turns have passed, as before.

**Tests.** `TestAnOutageKeepsTheLine` was marked, and now draws 500 outages. `TestWaitersAreServedInOrderForThreeCommandsEach`
had 20 dead waiters and allowed no fourth command. No rule can keep the order without one, so it now wants three with no dead
waiter, and four with 20.
