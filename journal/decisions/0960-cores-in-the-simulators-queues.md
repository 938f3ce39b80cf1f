# The cores in the simulator's queues

**The problem.** With 993 real receivers, fleet-morning.yaml was late by 14.7 and 17.5 s. When the crowd returned, the west drew 300 to 450 Mbit/s
over its links, its cores fell 5 to 6 s behind, and the trees grew to a depth of 33. The simulator found the same scenario on time. Its stand-in for
agreement booked bytes on the links, but never waited for them.

The runs below have the west's 331 receivers, 30 in each other region, and the same fault. They take 50 s, where the full fleet takes 7 minutes.

| model | the cores' worst lag | also |
| --- | --- | --- |
| A block waits in the longest queue on its way. A core that lags is late: it is not live, and reads blocks within a window that aims at 12.5 ms | 113 to 160 ms | The flood and the depth of 33 show |
| **And the cores' connections take turns with all others,** 8 ms of the queue in all | 450 ms; **3.4 s** with 32 receivers on each host of 3 processors | |

My wrong guess was that the first would do. A queue that takes all that the cores book, in order, gives them priority: they wait 130 ms and lose no rate.
On a real link each connection gets its turn, so 44 imports leave the cores less than the stream. Once a core is late, its short target loses to every other window.

Late receivers showed only with hosts as tight as the real ones (`--per-host 32 --host-processors 1.9 --stall 100ms`), by 3.5 s. So the simulator shows the mechanism, and is still hopeful about its size.

Three mistakes in the first version each made a late core look wrong:

- It dropped what the cores had yet to send when they turned late, so they were on time again for nothing.
- A late core went on sending ticks, which a real one does not. Its old head hid the lag from its region.
- It was live again once it had fetched its backlog, and then applied that at 30 times the stream's rate. Its zone took that for the stream, and shed all children.

`Feasible` is unchanged, so each seed draws the same fleet. Not modeled: a core's own yielding of history, more connections between cores, and changes of leader.
