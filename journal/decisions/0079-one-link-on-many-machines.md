# One clock and one link on many machines

**The problem.** On one machine all processes share a clock, and a capped link is one number in shared memory. Several
machines share neither, and none may take commands from another. The first large runs (journal/78) could not be trusted,
for three faults of the lab's own.

## The delay crept up

A reader mapped its peer's stamps to its own clock by the least gap that it had seen between writing and reading. That
estimate rose by 0.2 ms a second to cover drift, and fell only when a chunk was read promptly. On a busy connection none
is, since the reader still holds the one before. In 30 minutes at peak the p99 rose from 140 to 420 ms. Apart from that,
the clocks drifted by up to 60 ms, and the records were corrected only by the offset at the start.

| option | why not, or why |
| --- | --- |
| Let the estimate rise only while the reader is idle | It would not follow real drift on a busy connection, and the records would stay wrong |
| Take the kernel's time of arrival | A control message with every read, on Linux only, and again nothing for the records |
| **Each machine follows the first one's clock, and stamps and records both go by it** | One mechanism mends both, and a connection keeps no state |

The first two were reasoned away, not built. A machine asks ten times a second. Each answer confines the offset to a range,
and the ranges are intersected after widening the older by 100 ppm. So a queue in one direction does not move the estimate.

The real network's delay now counts toward a link's and no longer adds to it. That is not kinder than the scenario: waits
are measured by the same clock, and by it no hop is shorter than asked.

To confirm the cause, three labs on one machine ran eight minutes at 1,000 commands a second. The p99 of each minute, as
a median over its steps, went from 102 to 196 ms at 219af10. At bc3d5f4 it stayed between 76 and 78.

## A full link was shared by machine

A machine had what the others left of a cap, and at least an even part. On a full link a core among 38 machines got
53 Mbit/s for all its connections, as much as a machine with one. And any number of machines could take the rest at once,
without paying for it.

| option | why not, or why |
| --- | --- |
| One machine keeps the link's queue, and the others book with it | Exact, but it takes orders over the network, and each chunk waits for a real round trip |
| Send all crossing bytes through one machine | Its own network, about 500 MB/s, would be what is measured |
| **Each machine shows its rate and its waiting connections, and works out its max-min fair share** | It only reads, and is exact once the load is steady |

It is not exact for a tenth of a second: machines that start together do not know of each other. What passes above the
cap is therefore a debt, which lowers the cap by up to half until it is paid.

To compare it with the exact link, fleet-storm.yaml ran at 4,000 commands a second with 12 receivers and only the leader's
pause, as one lab and as nine on one machine (bc3d5f4, one run each). Left free, the fullest link carried 59 Mbit/s.

| cap, Mbit/s | one lab: p50, p99, max ms | nine labs |
| --- | --- | --- |
| 130 | 57, 94, 200 | 56, 92, 206 |
| 90 | 58, 96, 184 | 57, 94, 185 |
| 45 | 21,860 of 80,114 committed | 6,895 committed |

So it agrees where there is room, and is the harsher of the two in a collapse.

## Telling the machines' limit from the product's

A reader knows when each chunk was due. How much later it got to read it is what the real network and a busy processor
added, and the result gives that as `overdue_ms` for each machine and second.
