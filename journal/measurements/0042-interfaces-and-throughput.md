# The cost of each way in

All figures are from `bench/local.sh`, on a virtual machine with 32 AMD EPYC cores that ran nothing else, on a shared
host. Each is one run unless it says otherwise.

## Frames or HTTP/2 for the Go client

The API is one set of Protobuf messages. The same client can send them through gRPC or as plain frames on a TLS
connection; `tidewater bench --via` chooses, so the comparison can be run again. Commands a second, at 5d9d13c:

| | 32 B, 1 client | 32 B, 1,000 | 1 KB, 1 | 1 KB, 1,000 | lone commit p50, three runs |
| --- | --- | --- | --- | --- | --- |
| frames | 1,106,000 | 1,154,000 | 281,000 | 266,000 | 1.54 to 1.70 ms |
| gRPC | 1,089,000 | 662,000 | 206,000 | 153,000 | 1.66 to 1.87 ms |

With one client, messages are large and the two are close; at 23c8b7a gRPC was even ahead. With many, messages are
small, and frames get 1.7 times as much through. That is the usual load, so the Go client uses frames. The second
way in costs one small adapter, because both share the session code.

## Bottlenecks, in turn

1. **Wake-ups.** At 40,000 commands a second, a core spent 28% of its time in the Go scheduler, and a tenth each in
   agreement and in the log. A client's message cost three wake-ups, because it was handed to the connection's writer
   and waited for; it is now written in place (23c8b7a). With 4 threads instead of 32, seven cores used 95 CPU seconds
   where they had used 117, and a lone commit took 1.75 ms instead of 1.92. So `tidewater dev`, whose nodes share one
   machine, gives each an eighth of its processors.
2. **The disk.** At the baseline, some seconds committed 46,000 commands and others 300,000. The disk's
   counters showed why: after about 12 GB its writes fell from 2,100 to 430 MB/s, with as many
   requests waiting as before, and seven logs at 430 MB/s are 55,000 commands a second. On another host a run of 12 s held
   296,000 a second. The `disk` part of the script measures plain writers, so that the two can be told apart.
3. **Resends under overload.** The worst gap in the matrix was 1,000 clients with 1 MiB each: the Go client got 108 a
   second, and plain JSON calls, which never resend, got 258. The client took waiting its turn for a stuck core
   (41-choosing-a-core.md). After the fix it got 220, and JSON 238.

| | baseline, three runs | 5d9d13c |
| --- | --- | --- |
| peak to 20 receivers, submit to delivery p50 / p99 | 26 to 28 / 115 to 725 ms | 10 / 25 ms |
| most commands a second | 174,000 to 230,000, over 10 s | 296,000 over 12 s; 213,000, 341,000 and 317,000 over 4 s |
| lone commit p50 | 1.95 to 2.17 ms | 1.54 to 1.70 ms, three runs |

The first row also holds the gains in agreement and gossip between the two commits, and much less waiting for the host's
processors. The second depends on the host's disk.

## Why the first seconds were slow

A run often began at 200,000 commands a second and rose to 330,000. In those seconds a fifth of a core's time went to
zeroing new pages for the page cache, which is slow in a virtual machine until the log reuses its own. The disk idled
meanwhile, because it saw nothing of a frame until all of it was copied. Three runs each in turn, on a busy machine:

| | commands a second, over 4 s |
| --- | --- |
| Copy the frame, then sync | 269,000, 298,000, 262,000 |
| Start the disk on each MiB as it is copied (0ca8cd7) | 325,000, 329,000, 341,000 |
| Keep one full segment cached in place of three | 324,000, 305,000, 331,000 |
| Both | 317,000, 326,000, 366,000 |

The second was chosen, since the third sends lagging readers to the disk. On an idle machine, 219af10 and c586319 in turn
gave 194,000, 307,000, 229,000 and 265,000 against 265,000, 267,000, 300,000 and 307,000. On another, a6ebf71 gave
232,000 while the host took processor time, which misses the target of 240,000, and then 280,000 and 264,000.

## The receiver that seemed to lag

With 1,000 gRPC clients at full load, the benchmark saw its receiver seconds behind. The receiver was not: its status
showed no lag, and a second process that read from it had a p99 of 283 to 418 ms while the load's own had 1,500 to 3,600
(`bench/local.sh crowd`, three runs). The late reader shares a process with 7,000 HTTP/2 connections, and runs only a quarter
of the time. **A wrong guess:** that its window of 4 MiB was the limit. With 64 MiB the p99 was 960 to 1,440 ms, against
1,390 to 1,980.

An execution trace found the cause: the reader spent 0.39 s of 1.5 waiting for the runtime's one lock over all
`sync.Pool`s. Each Connect client has a pool of its own, every pool takes that lock after each collection, and the benchmark
had 7,000 clients. They now share one (9e1a5d4), each still with its own connection. In turn on one machine, the p99 went
from 2,441, 1,065 and 1,819 ms to 295, 174 and 236. That corrects the benchmark; the receiver is no faster.

## Reading as JSON, and small commands by gRPC

A JSON reader asks for a page, waits while it is written and sent, and then decodes it, so the costs add up. In a profile
protojson took about 8 µs for each command of 1 KB at either end. In the server it copied the base64 twice and scanned it for
escapes. Responses are now written by encoding/json, in about 2 µs, and a test holds them to protojson's bytes.

| one reader, commands a second | ceb12b9 | ca8eacb |
| --- | --- | --- |
| JSON pages, 1 KB | 38,700, 38,400, 41,300 | 57,500, 64,700, 59,100 |
| JSON pages, 32 B | 134,000, 135,000, 140,000 | 174,000, 175,000, 181,000 |
| gRPC, 32 B | 2,008,000, 2,039,000, 2,102,000 | 2,429,000, 2,305,000, 2,623,000 |

What is left is mostly the reader's. On a busy machine, one run each at 1 KB: Go with protojson read 70,000 a second in pages
and 103,000 as a stream, Node.js 92,000 in pages (59,000 before), and curl, which decodes nothing, 118,000 (68,000 before).
The benchmark keeps protojson, since a faster decoder there would help no user. Larger pages were not tried: both ends pay
by the command.

At 32 B the gRPC server walked a block from its start for every 1,024 commands, and now walks it once. The reader spends
86% of its time in Protobuf's decoder, which allocates twice for each command. The Go subscriber takes whole blocks, and so can any
caller of `signed_blocks`.

## gRPC with 1,000 clients of 1 MiB

It had been measured at half the Go client's rate. In turn on one machine it was 137, 214 and 184 against Go's 168, 250 and
191, with cores of 2,432 to 2,576 MiB. With memory bounded (43-shares-by-holder.md) it was 220, 205 and 194 against 239, 219
and 209, with cores of 855 to 919 MiB, and the commit p99 fell from 22 to 26 s to 12 to 15. The rates' ranges overlap.

## No margin in the way in

`BenchmarkLoneCommand` times the client, TLS, the intake and the sequencer without agreement: 0.10 ms on a busy machine, of a
commit of 1.6 to 1.9. At the most load a core spent 31% of its time appending to its log, half of that on checksums, and the
intake was not among its 70 costliest functions. Neither figure moved: the most was 185,000, 268,000 and 240,000 at
ceb12b9, and 278,000, 259,000 and 230,000 at ca8eacb. Another machine gave 300,000, 294,000 and 286,000 at 3568aac.

## Overload

A core that falls behind stops reading, and says so ten times a second, so that the silence is not taken for death. The
alternative was credit: the core tells each client how much it may send. But a share small enough to bound memory with
1,000 clients is too small for one busy client during a takeover, and a client that ignores it must be stopped by not
reading anyway. Offered 600,000 and 1,200,000 commands a second, the cores committed 231,000 and 296,000, and the largest
used 574 and 591 MiB. Shares are equal within a core, not between cores: the least served client got 65 to 72% of the mean.

## Left

- JSON with one client is one call at a time, about 450 a second. A call that takes many commands would lift that.
- A new segment copies the batches that are still open. At the most load that is about a tenth of what is written.
- With 1,000 clients of 1 MiB the log is a third larger than the commands, although only 4% are resent.
