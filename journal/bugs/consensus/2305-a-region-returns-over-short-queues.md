# A region returns over short queues (D11, D7)

**Found** by the simulator, and not traced in [1320](../../decisions/1320-a-takeover-during-a-comeback.md). A redraw brought it into a run that must pass:
with queues of 15 ms, a change of leader and a pause of 0.8 s. Counting each core's bytes by kind showed two causes.

1. A site's cores take turns at pulling over a full link, but none waits for a late neighbor. Cores that catch up from one another
   are on time in the same instant, each still taking the others for late. So all three pulled the last 200 KB at once, and the queue
   overflowed. A neighbor that has applied as much now counts.
2. The overflow silenced the far cores for a few milliseconds. Only live cores' prices count, so the link seemed free, and the
   clients' window began anew: 256 KiB, where it had just been cut to 16. It now stands while no quorum is heard.

| queues of 8 ms, seeds 101 to 150 | slow returns | with a takeover | longest pause |
| --- | --- | --- | --- |
| Before | 8 | 5 | 2.5 s |
| Repeats of pulls 125 ms later after an overflow. Dropped | 8 | 2 | 2.2 s |
| The same, 500 ms later. Dropped | 8 | 4 | 1.6 s |
| The window stands | 5 | 2 | 2.5 s |
| And the cores take turns | 3 | 1 | 1.7 s |

**Wrong guess.** The repeated pulls in the trace looked like the cause. They only followed it.

**Tests.** `TestCoresThatCaughtUpTogetherTakeTurnsAtTheRest`, `TestALinkThatFallsSilentFreesNoClients`.

**Left.** D11 stays open. Seed 132 stalls before the cores have caught up on anything, so it has a third cause, which was not traced.

D7 stays open too. Those cores could [skip](../../decisions/2301-a-core-that-commits-wait-for-skips-its-backlog.md), and then feed their receivers.
That was not built: an ordinary restart would leave holes, and each core fills its own without a pace, which is three copies on a link
that has room for one.
