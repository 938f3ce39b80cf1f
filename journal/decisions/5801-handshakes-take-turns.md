# Handshakes take turns

**The problem.** 2,500 clients dialed three cores that shared one processor, and a client that was there before waited seconds for a
commit. `bench/crowd` showed 27 s on a busy machine, and half of an operator's calls failed.

**The cause.** Each accepted connection had a goroutine that computed as soon as its bytes came, for a millisecond or so. Go runs
goroutines in the order in which they became ready. So every hop of a commit waited behind up to 2,048 handshakes. Callers then timed
out and dialed again, and the limit dropped the oldest handshakes, which were those nearly done. That was read from the code, and borne out by
the cure: no scheduler trace was taken.

| option | verdict |
| --- | --- |
| Accept more slowly | Not built. The kernel's backlog is one queue, in which a returning core would wait behind the crowd |
| A semaphore for the whole handshake | Not built. One silent stranger would hold it |
| A semaphore while a handshake computes | Not enough. On one processor it is never contended, since each goroutine finishes its step before the next starts |
| Threads of low priority | Not built. Such a thread holds one of Go's processors while the kernel keeps it waiting |
| Session tickets | Not built. A storm is of first connections, and every connection must show its certificate anew |
| **Turns, with a rest as long as the work** | Chosen. The rest empties the run queue, so the runtime looks at the network |

- The first message of TLS names the protocol before any cryptography, so cores, receivers, operators, Go clients and others each have a lane.
  An operator offers one more name, which no node picks. Nothing is proved by then, so lanes get equal turns and no precedence.
- In a lane, a handshake that has begun goes first, and then the newest. One whose caller hangs up gets no turn.
- At the limit the oldest of the largest group is dropped.
- Accepting pauses for a millisecond after every 16 connections, since reading their first messages is work too.

**Left.** All lanes share the kernel's backlog. A depot's HTTP calls, and an operator's curl, are in the lane of the others.

[The measurements](../measurements/5802-ten-thousand-clients.md) have the figures.
