# A test of votes past a gap, and of lost disks

An independent test, by a model, attacked [4300](../../decisions/4300-a-late-core-votes-past-its-gap.md) and [4403](../../decisions/4403-a-disk-that-is-declared-lost.md): on paper, and on seven
real cores, each behind a link of its own. Every core had a writer, a reader and current reads, which checked each other.

**Nothing was lost, reordered or read stale.** The two long runs had 109 gaps, 61,000 acknowledgments, 478,000 deliveries and 40,000 current reads.
While gaps were open, cores were restarted, rebooted, emptied and put back from old copies. Parked files were damaged and removed, the only level
core was killed, and there were blackouts, trims, full disks and declarations. Every core got level afterwards.

## Votes wait behind large blocks

Three cores return 45 MB late behind 16 Mbit/s each, and three others crash. If the backlog came as a burst, commits paused for up to 9.5 s. With
small blocks the longest pause was 0.5 s.

Blocks and batches share four connections, and are dealt by their numbers. So every fourth batch from the parent waited for a whole block of
up to 2 MB, and the votes are in order. That is why a window of one block had not helped. A batch now passes over a connection with a long queue.

| longest pause, in s | before | after |
|---|---|---|
| Real cores, five pairs of runs, each pair at once on the same five processors | 1.5, 4.0, 2.7, 9.5, 4.2 | 1.2, 2.9, 3.3, 2.1, 3.6 |
| Three cores in virtual time, six runs | 6.1 to 22 | 1.3 to 2.9 |

The virtual line does not tell a slow connection from a stuck one, which probably lengthens its pauses. The change was not timed at the peak load.

**Still open,** as a known issue. The line's queue was full and dropped packets, since a block leaves in one piece. Such a block also takes longer
than a parent's timeout, so some may be sent twice: that was not traced. Blocks probably have to go in pieces, as checkpoints do.

## A declaration that could not help

After a restore, the cores wait for `found`, which needs them all. `cores declare-lost` took that for a blackout: no leader, enough whole logs, and one core
silent. It revoked that machine, and said that the cores go on. They did not, and the machine's return no longer helped. It now refuses while a log waits for a founding.

## A wrong guess

A core with a disk of 100 MB filled it while it had a gap, and no trim freed it. Parked files looked guilty, but it ended the same way without a gap.
