# "Idle" is the cores' word

**The problem.** An empty page of `Read` without `stale` says that the stream is idle. A poller acts on that: what was acknowledged before its call, it has.
The node said so if it had heard a tick in the last 2 s. But a tick shows only that some core had not yet missed the others when it signed, at a time that the node cannot know.
[A tester showed](../bugs/clients/9600-read-called-a-cut-off-stream-idle.md) the wrong answer for calls up to 0.5 s after a cut.

| option | verdict |
| --- | --- |
| Say that "idle" may be 2 s old | A weaker promise |
| Wait for a tick that arrives well after the call began | Not built. It is free, and would pass the tester's script. But a tick may have waited on a line or in a paused node's socket for any time |
| Compare a tick's stamp with the call's time | Not built. Clocks need not agree |
| Ask for a read index at each call | Not built. A busy stream would pay for it at every page |
| **Ask for a read index once a page has been empty for 1.5 s** | Chosen. It rests on no clock, and gossip is as it was |

A page is idle if a read index, asked for after the call began, is below the page's index. Otherwise the call waits for the answer, and for the command
that this tells of, until 2 s after the question. Then it is `stale`. All calls that had begun share one question, so a node asks once in 1.5 s at most.
A node that knows itself to be stale does not ask, and nor does a page that has moved across other keys.

**Cost.** An idle page still takes 2 s, if the cores answer in half a second. A doubtful one takes up to 4 s. A depot that hears the stream, and reaches no core even
through a tunnel, now gives `stale` in place of idle pages, and still delivers. While the stream is idle, each node with a poller asks once in 1.5 to 2 s.
At the 1.5 ms a read of [1110](1110-the-read-index.md), 2,500 such depots would take up to a third of a processor at each of seven cores. That was computed, and not measured.

The keepalives of `Subscribe` are unchanged. They speak of no moment, and a reader that needs one asks for a read index.
