# Snapshots as motions

[Entry 28](0028-committing-a-snapshot.md) held that a snapshot needs no place in the order, since the highest index wins. That
orders snapshots among themselves only. It does not order one against a trim, and at one index it acknowledges both publishers.
Now a publish, a trim and retention are [motions](0120-facts-in-the-log.md), and the commit protocol is gone. So is the way of
[entry 110](0110-what-a-core-may-say-of-a-snapshot.md) to tell that an index is ahead: an empty motion makes a core current.

## When may a core remove bytes?

A majority stores the bytes, and then the motion is proposed. It may be decided any time later, so a file that no line names yet is not known to be garbage.

| option | outcome |
| --- | --- |
| Remove after a minute, or at a start, as before | Not built: a slow motion then names bytes that nobody has |
| A deadline in the motion | Not built: it makes durability depend on clocks, and a restarted core has forgotten it |
| A core decides a *sweep* first, which voids every publish under way | Safe, and it starved. In 2 of 500 seeds, both of seven cores, publishes and sweeps voided each other until the run's limit of 20 s. The commit "Give the agreement simulator publishers, trims and sweeps" has it |
| A sweep voids only the publishes in its bins, of 64 | Kept |

A voided publish asks the majority again and proposes again, which the publisher never sees. The minute remains, but only to spare that work.
The starving runs were harsher than a cluster: their cores did not wait for a publisher at all. They now wait once the faults have ended, so
the two changes were not measured apart. The bins are for the case that the wait cannot help: 16 lines whose replaced snapshots are swept by seven cores.

## Retention

Retention is each core's own setting, so it cannot be one trim point. There are two: every core trims to the operator's, and any
core may trim up to what was *released*. No snapshot is granted behind either.

Retention stops at the snapshot before the newest, or keeps the whole log while there is only one. That deadlocks on a full disk: the
publisher that returns can publish once, and a second needs a new command, which is refused. So a core that is low on disk goes up to the newest.
It gives up the fallback at the moment when the alternative is to stop.

Commands used to stop at 512 MiB free, of which a snapshot could take half. A state of 1 GiB was thus locked out by the disk that it would free.
They now also leave five quarters of the largest newest snapshot.

## Snapshots of format 2

Each core proposes the one in its commit file, and removes the file. Until a majority has done so, no trim is proposed, or a core that
missed the last commit could release its commands. That question is all that cores still ask each other outside the log, besides bytes.

## In the simulator

Publishers race at few indexes with two states, among trims, releases, withdrawals and sweeps, on real files. Only the bytes' way between
cores is a plain delay. 1,000 seeds judged 61,843 motions and acknowledged 11,930 snapshots. Six planted defects were each caught, by seed 77 at the latest.

One seed broke the check that leases keep pace, though their clock was exact: a late sweep made a block of a stream that the check takes for idle,
and its batch took 130 ms to reach a majority. A settled cluster must now have swept all that it does not need.

## What changed for a damaged core

A core whose log was cut back used to go on offering its snapshot. It now offers it again when it has caught up. A snapshot of undone commands is no longer offered at all.
