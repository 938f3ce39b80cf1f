# A core that commits wait for (H21)

**Found** by an independent test of the cores, by a model. [The skip](2306-the-skip-is-undone.md) lost commands, so commits still
wait for the backlog, and the test stays marked. This is the fallback: say so, and make the wait as short as the link allows.

## It counted as voting

Status said "5 of 7 cores voting" while nothing committed, and blamed the disks. While nothing was decided, a late core was even
ready. One that pulled slots from memory passed for level in the checks before a removal.

**Fix.** A core's status says `behind`, and `health.Votes` leaves it out, for the count, the check and the metric. It is not ready,
and the others name it. No late core is level. `voting` still means a sure disk, which is what a refill asks about.

**Cost.** A core that lags by over 0.5 s drops out of the count for that time. A core of v0.4.0 is counted as before.

**Tests.** `TestACoreIsNotCountedAsVotingWhileItCatchesUp`, and a case of `TestNoCoreLeavesUntilAMajorityOfTheRestIsLevel`.

## It did not get the link

[2301](2301-a-core-that-commits-wait-for-skips-its-backlog.md) guessed that it had that already. That holds only with no delay and no receivers.

1. Its first window was 16 MiB. On a thin link that dropped the statuses too, so parents timed out, and each new one sent as much
   again. It is now 250 ms of the stream that the link has carried, and 256 KiB at least.
2. Its cursor aimed for a shorter queue than gossip's live stream does. While commits wait, it aims for 30 ms.
3. All history had no limit while commits waited, the receivers' too. Now only blocks for cores have none, and the rest gets 1 MiB/s a core. [That was undone](../bugs/restores/2921-history-was-held-back-on-every-line.md).

| each on top of the last | simulated: 4 s of backlog, a link of 1.2 streams, 5 seeds | real: 100 MB, 100 Mbit/s, four receivers that return too, one run |
| --- | --- | --- |
| One copy takes | 3.1 s | 8 s |
| Before | 4.3 s, and four times over 6 | 22.7 s |
| 1 | 3.5 to 3.8 s | |
| 2 | 3.0 to 3.2 s | 17.8 s |
| 3 | | 10.8 s |

**Costs.** A restarted core knows nothing of its link, so on a wide one its window takes up to six round trips more to open. With queues
of 8 ms and a link of four streams, the pause went from 1.2 to 1.8 s. Receivers, archives and snapshots catch up slowly while commits wait.

**Left.** What receivers fetch from each other yields only by the queue.

**Tests.** `TestCommitsWaitForABacklogNoLongerThanItTakesToCross`, `TestOnlyACoreThatCommitsWaitForHoldsItsWindowAgainstGossipsQueue`,
`TestHistoryHasItsLeastRateWhileCommitsWaitForLateCores` and `TestNothingHoldsBackTheBacklogOfACoreThatCommitsWaitFor`.
Two older tests held the rules that 1 and 3 replace. That of the large first window now has a heavy stream before it, and that of
unlimited history has cores that recover in place of late ones.
