# One launcher, one pacer, one shaper

**The problem.** There were four ways to start a process, four to pace a load and three to shape a link. They differed by accident:
only one named a panic as the cause of an exit, and the peers' benchmark had no window on a connection.

Since 4cab273:

| job | shared in | by | left apart |
| --- | --- | --- | --- |
| Starting and stopping a node | `internal/process` | local clusters, the lab, the audit, the peers' benchmark | |
| Poisson arrivals in an open loop | `internal/offer` | the lab, `tidewater bench`, the peers' benchmark | The audit's writers, which are its record and resume, retry and crash on purpose |
| Delay and loss | `internal/lab/shape` | the lab, the peers' benchmark | The audit's proxies |

What is sent and how it is checked stay with each: the lab's payloads come from a seed, `bench` reads the time from a payload, and the
peers need a position from three kinds of server. One generator with all of that would be three behind a switch.

## What went wrong

The shaper works between two of its own ends, so the peers' proxy now has a second hop, and twice the sockets. It found a caller's
region by searching each process's open files, its own last. With twice as many, on a busy machine, that took longer than a dial
may. The clients dialed again, and two of 11 runs failed; the one that was examined had 9,787 searches under way. The proxy now takes any caller
that is no server for its own process. Ten of ten runs then started, under a heavier load.

**Figures of the `regions` experiment from before and after do not compare.** A connection now carries at most 3 MB for each round
trip, and a dial takes one more. No quiet machine was at hand to measure the difference. With either proxy, Tidewater's leader in the
quiet phase was often not in the clients' region, which alone can add some 25 ms.
