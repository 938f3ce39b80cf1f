# A restarted receiver that was not ready for 30 s

A check of resumed streams restarts a receiver behind 1 Mbit/s, and often ended without a verdict. I expected a receiver
that fetches too much when it starts.

**Cause.** The check shapes every packet that leaves a core's port on the loopback. So the cores' links to each other share
that 1 Mbit/s, and its queue of 1,000 packets. Round trips between the cores rose to 3 s, they lost their majority, and each
dialed the others again. Up to 80 abandoned connections then kept the queue full, and the receiver's handshakes waited behind
them. The check's own calls for the status went through that queue too.

| the thin line carries, with v0.5.0 | restarts | ready after | first command after |
| --- | --- | --- | --- |
| also the cores' links: first restart of a run | 3 | 0.3 to 39 s | 2.4 to 34 s |
| the same, later restarts | 31 | at most 1.2 s | at most 4.4 s |
| only the depot's, behind a router | 72 | at most 0.5 s | at most 7 s |

Nothing was changed. That cores need up to 40 s to calm down when their common line suddenly narrows to 1 Mbit/s is real, and
was not pursued.
