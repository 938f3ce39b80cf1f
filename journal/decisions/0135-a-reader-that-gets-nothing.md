# A reader that gets nothing

An empty answer had three meanings: the stream is idle, the node is cut off, or the node hears the cores and still delivers nothing.
Only `Subscribe` told the second from the first, and nothing told the third. A trim at the head showed it: readers waited with no
error at receivers that knew of every new index. `Read` from a cut-off receiver answered `{}`, so examples/node never failed over.

## The signal

A reader is stalled while it waits for an index below the node's known end, and the node hears the cores. That names no cause, so it
also covers causes that are not known yet. The relay looks over its cursors twice a second; a delivery pays two atomic stores and a
delete from a map that is nearly always empty. The wait is kept by index and not by cursor, since each `Read` has a new cursor and lasts only 2 s.

Lag, which status already has, would not do: a reader that works through a backlog lags by hours and is well.

## What follows from it

None of these was timed. They were weighed by which documented programs they break.

| option | verdict |
| --- | --- |
| `Read` fails with `unavailable` at a cut-off node | Copies of examples/node would fail over unchanged, but they throw after a minute of such answers, and so would die in any longer partition. So would a loop around `curl --fail` |
| An error after 2 s of stall | Ends applications on a thin line, where one block takes minutes |
| Flags alone | An embedded `Receiver` has no other node, and a program that ignores flags waits for ever |
| **Flags at 2 s, and an error for a stall that lasts** | Chosen. A partition never ends a reader, and it starts the count over |

The error comes after a minute, plus the time that the bytes taken in meanwhile would need at 56 kbit/s, up to one largest block: six
minutes at most. The minute is a judgment. The longest stalls on record that ended by themselves are the 11 to 15 s of entry 109.

A `Subscriber` leaves each stalled node once, and then stays until the node gives up. Leaving every time would start a large block over
every 2 s when all lines are thin.

A core that fetches the log moved its head all the time, and so counted as in touch while a reader at the real head got nothing. It is now stale.

With the cure for the trim taken out again, `tail` at a stranded receiver warned within seconds, as did the receiver's log, and ended with the error before
75 s were over. A new reader there got the commands, so "subscribe again" is sound advice.

Not covered: a stall in a snapshot's chunks, whose numbers are not indexes; and a receiver that lies in its keepalives, since they carry no signed tick.
