# A witness

**The problem.** At [full size](../measurements/0105-the-full-size.md) every late receiver was on one of two machines, and nothing showed whether those could have kept up.
The control was meant to, but there one slow child held up its parent, and so at last everybody.

| way to tell whether a machine could take in its streams | why, or why not |
| --- | --- |
| Send it a second copy of them | It doubles the load that it measures |
| `overdue_ms`, or the bytes that it took in | They exist only while the protocol sends to it. A receiver that the fleet neglects would look like a bad machine |
| The kernel's counters of lost packets and stolen time | They miss a queue outside the machine, and differ between systems |
| **Time small probes to three other machines' beacons** (798708d) | A machine that does not run, or whose network queues or drops, delays them. It costs 60 datagrams a second each way |

The first three were reasoned away, not built. The middle one of the three silences counts, so one stalled machine does not rule out those that ask it.
The bound is the 250 ms within which the lab already calls a receiver live. A pair is ruled out by its 2 s, and not by when it was delivered: otherwise the longer a wait, the likelier its excuse.

Probes do not measure a rate. A line that is too narrow, and lets small packets pass its queue, goes unseen.

| run | longest stall seen | ruled out | late pairs; without those seconds |
| --- | --- | --- | --- |
| Three labs on one machine, one of them stopped for 3 s with its nodes | 2,979 ms there, and 6 at the others | 4 s | 424; 0 |
| 123 receivers and 7 cores on 10 machines, at most 64% busy | 11 ms | none | 0; 0 |

It has not yet met a real machine whose network stalls.

## The control

A parent now waits for no child, and a node's relaying does not wait for its other lanes. Each taker has a queue of 1,000 blocks of a lane, 15 s at peak, and is given up beyond that.
A queue without a bound could take a machine's memory. Those below a slow relay are still late with it: moving them would be a protocol.
