# As many connections as raise a link's rate

Three real receivers behind 70 ms and 0.2% loss were 25 s late at 4,000 commands a second, if their hosts had CUBIC. The lab and the simulator saw nothing, since they modelled BBR alone.
Gossip had one twin, for a connection with 2 MiB under way, which CUBIC never has.

## A model of CUBIC

It goes a round trip at a time, and the lab and the simulator share it. Nothing was fitted. Real sockets ran between two network namespaces: 8 full ones, and 16 that sent 64 KiB now and then.

| path | kB/s, real | model | nine in ten messages within, ms: real | model |
| --- | --- | --- | --- | --- |
| 70 ms, 0.2% | 533 | 551 | 182 | 175 |
| 70 ms, 0.05% | 1,219 | 1,184 | 110 | 105 |
| 200 ms, 0.3% | 200 | 194 | 706 | 900 |
| 30 ms, 1% | 512 | 567 | 204 | 195 |

## The design

A link gets up to 48 strands. Each piece takes the one with least under way, and on a strand only the wait of its first bytes counts as a queue, or the window would close on a single piece.
Cores and receivers share the controller, `flow.Width`. They do not share the dealing: a core's batches need no order, and a lane's pieces do.

A link that is wide from the start is on time at once: 175 ms for the case above, and 340 ms for the peak over 200 ms at 0.3% with BBR, which waited 4 to 5 s. **All the difficulty was in when to widen.**
These are the worst waits of 10 to 20 simulated seeds, in seconds.

| who decides, and on what | 70 ms, CUBIC | the peak, BBR | elsewhere |
| --- | --- | --- | --- |
| The parent, when pieces wait for a span, as the cores do | 0.9 to 2.1 | 2.1 to 6.4 | Its word waits behind the very pieces, and the child has moved before it comes |
| The child, at the first late piece, on any link from 10 ms | 0.2 to 1.4 | 0.3 to 3.3 | With the next row's rule: of 400 wide draws 96 were late, for 84. Every full line was dialed over |
| And a wide link is priced as faster | | 0.3 to 2.4 | Only between zones: a collapsed link was left in 1.5 s, for 0.7 |
| The child, when a late piece is followed by one that met no queue | 0.2 to 2.1 | 0.3 to 2.3 | A crowd behind a thin link waited up to 10.7 s, for 2.1. A window's own swings look like that |
| **The child, when late pieces come in a bunch;** it stays while the link widens | **0.2 to 1.7** | **0.3 to 1.7** | The crowd and the collapse are as before |

A full line delivers at its own pace. Only a connection holds pieces back and then hands them over at once. The real case now has a worst wait of 0.7 s.

Strands do harm on a full line even with none of the rules that go with them. Why was not traced; statuses that no longer wait behind pieces make a bad link look alive.

Wide draw 300103 has a hard start. It was late on 2 seeds of 10, and on 1 of 25 before; no single change could be blamed.

Also lost: a new link that inherits its neighbor's width, and a larger first window on strands. Both stopped gaining once the child stayed put.

## The limit

The peak over 200 ms at 0.3% with CUBIC stays late. A connection carries 0.2 MB/s, so the 41 MB/s need 205 of them with nothing to spare, and the 48 of four links are 192.
With 128 on each link from the start it still waited 9 s. A piece of 128 KiB takes 0.7 s on one such connection and at times 2, the stream waits for the slowest, and a lane's credit covers 1.5 s.
It would need pieces cut up below gossip, and about 500 connections.

## Cost

Gossip grew by about 130 lines. Strands cost a receiver that is short of processor time 1 to 2% of its rate, so a link that loses nothing
gets its first four only as a try, and only once half a second has queued up.
