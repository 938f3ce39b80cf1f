# Who was late in the last hour

## The problem

Each core kept one sample for each 10 s: the worst lag of its depots, one name and a count. Of four depots that were 40 to 87 s late, the page named one, in a tooltip.
One that hung was charted as "0 late", since it sent no report. A core's restart erased its seventh. Samples were added by position, so those of a core that had hung slid along the axis.

## What is recorded

A *spell*: a depot, two times, the worst lag and a cause. Spells that are under 3 s apart become one, and beyond ten for one depot the closest two do. So a list only ever widens, no
late moment falls out, and adding a spell twice changes nothing. Copies between cores, the file and the viewer all use that one merge.

Silence cannot be the evidence of a hang. When a core hangs, its 357 depots are silent too, and all on time. So each fact comes from whoever can know it:

| fact | who knows |
| --- | --- |
| A lag, while the depot is polled | The core, from the report |
| The process hung | The depot, from a timer of 1 s that fires over 2 s late |
| A lag while no core polls, as when it is cut off | The depot, which then looks at its own status each second, and repeats the spell until a later poll shows that a core has it |
| No process ran | The core that gets the next one's first report, from the roster's last word |
| It is silent now | The viewer, after 8 s. That is not recorded, and goes if the depot turns out to have been well |

A core that wakes from a hang does not judge the reports in its buffers by the commands that have come since.

## Where it is kept

| option | survives | verdict |
| --- | --- | --- |
| The depot keeps its hour, and tells each core that it meets | Any restart of cores | Not built. It loses the depot that was late and then died, at its core's next restart |
| Facts in the log | All | Not built. Up to 25,000 spells would be in each checkpoint, and a storm would add motions when the cores have least room |
| Each core copies the others | Any core down, or with a new disk | Built. A core sends all once, and then only what it has seen itself, or each spell would cross each link six times |
| A file on each core | All cores stopping | Built. It is written within 10 s of a spell, and else every 10 min |

## Cost

Nothing was added to the path of a block. In `BenchmarkFleetView` with 1,000 depots, on two crowded processors, three runs took 74, 77 and 89 µs and 190 bytes for each depot and second. One run
of the code before took 78 µs and 185 bytes. The three still copied over HTTP/2. A fleet that is all late at once was not timed.

## What went wrong

- The first copy was a call over HTTP/2 ("Show which depots were late in the last hour, when and by how much"). It hung `TestNarrowConnectionsGetCompany`, whose links sleep in `Write`: HTTP/2 writes under a mutex,
  which stops virtual time. Frames sent with `Conn.Write` did so too, now and then. Frames that go through the queue do not, and a connection's own state replaced a public call and its cursor.
- The cause was first that of the worst lag. On real processes, an application that had been stopped for 21 s was put down to its `line`: the last report, which has the worst lag, saw it catching up. Now a spell keeps the cause that it began with.
- A silence of 2 s first counted as late. That listed a depot for a moment after its core's restart.

## On real processes

Three cores and eight depots, at ten commands a second. A core that was stopped for 20 s, another for 5 s, and a stuck `tail --from 1` listed nobody. Then these, which were the same after `kill -9` of all cores:

| fault | listed as |
| --- | --- |
| A depot killed, and started after 21 s | 22.3 s, `silent` |
| An application stopped for 21 s | 21.6 s, `application` |
| A depot stopped for 21 s, and one for 5 s | 21.3 s and 5.0 s, `hung` |

## An application that was slow, and then left

`TestFleetStatusFindsEveryStaleDepot` waited in vain for "has gone" if its application got no processor for 2 s before it was killed. The board called an application unresponsive, for good, if its call ended 2 s after its last report.
But a node ends a silent connection only after 30 s, so a call that ends much sooner was ended by the application. The bound is now 20 s. A stop of 2.5 s before the kill made the test fail before that change.
