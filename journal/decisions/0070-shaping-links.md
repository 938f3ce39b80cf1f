# Shaping links inside the processes

**The problem.** The lab needs delay, loss, shared caps and cuts without root, for 4 GB/s over 107 processes or for 1,000
processes, and whatever it spends is counted as the receivers' CPU. Where it cannot be exact it should err against the system.

## Who holds the bytes

| option | why not, or why |
| --- | --- |
| A proxy process | Every byte crosses the kernel twice more, and the proxy becomes the bottleneck that is measured |
| The writer holds them until they are due | A paused or killed writer takes with it what was already on the wire, and a queue of copies counts as its memory |
| **The writer stamps each chunk and sends it; the reader waits for the stamp** | The kernel's buffers are the wire. There is no copy and no goroutine, and the wire outlives its sender |

The first two were reasoned away, not built. Only a cut makes the writer hold bytes, up to 512 KiB, since they must not leave.

## Caps

A capped line is one number in a mapped file: the time until which it is booked. A writer extends it by compare-and-swap, so
a stopped process holds no lock. A chunk books the uplink, the link and the downlink all from now, and leaves when the last
is done. Booking them one after another would let a 50 Mbit/s sender reserve a fast downlink far ahead, and block it for all.

A connection books 256 KiB ahead, which is what the real sockets keep unsent, or 3 ms if that is more, but 250 ms at most.
That is the push-back, and it makes busy connections take turns. Chunks of up to 4 KiB may pass the queue at half the line's rate, and are charged to it.

### The horizon

A booked chunk keeps its time. With bytes as the only bound, 30 connections booked a link of 10 Mbit/s over six seconds ahead,
and it stayed blocked that long after its cap was lifted, for new connections too. On a real network those bytes wait in
their senders' sockets, and leave at the new rate. So d0ddc4d added the bound of 250 ms. The table is in virtual time, with
a round trip of 60 ms and busy connections that write 16 KiB at a time. Each cell is before, then after.

| cap, busy connections | Mbit/s carried | KB taken and not delivered, each | 16 KiB on another connection | 128 KiB on it | 16 KiB once the cap is lifted |
| --- | --- | --- | --- | --- | --- |
| 10 Mbit/s, 30 | 10.0, 10.0 | 280, 28 | 6,721, 679 ms | 6,816, 3,526 ms | 6,651, 609 ms |
| 90 Mbit/s, 30 | 90.0, 90.0 | 289, 121 | 773, 325 ms | 784, 553 ms | 715, 282 ms |
| 50 Mbit/s, 12 | 50.0, 50.0 | 294, 162 | 567, 313 ms | 585, 551 ms | 505, 257 ms |
| 50 Mbit/s, 4 | 50.0, 50.0 | 324, 324 | 209, 209 ms | 228, 228 ms | 149, 149 ms |

The cap and the order within a connection hold as before. But the change is not neutral while a cap is in force, once a
connection's share is below 256 KiB in 250 ms, or 8.4 Mbit/s. A light connection waits less than it did, though still longer
than its fair share takes. And a socket takes less than a real one, so the product sees its own queue sooner. Results on
such links from before and after d0ddc4d cannot be compared.

## Timers

With the runtime's timers (2def8a3) a hop was up to a millisecond late, because an idle Go process sleeps in whole
milliseconds. A pooled `timerfd` in the runtime's poller (2f79c84) is not. `BenchmarkLateness`, median lateness of one
direction, two runs each on a loaded 32-core EPYC:

| round trip asked | runtime timer | `timerfd` |
| --- | --- | --- |
| 0.2 ms | 1,021 and 584 µs | 58 and 46 µs |
| 2 ms | 147 and 221 µs | 84 and 63 µs |
| 5 ms | 841 and 851 µs | 91 and 66 µs |
| 30 ms | 362 and 383 µs | 103 and 82 µs |

The guess that it would also save CPU, by saving a wake-up, was wrong. `BenchmarkBlocks` gave 3.1 and 3.7 CPU-s/GB for the
runtime's timers, 4.0 and 3.7 for `timerfd`, and 1.8 to 2.7 unshaped, on one connection that is otherwise idle. It was kept
for its precision.

With 30 receivers at peak, two pairs of runs gave 5.8 CPU-s/GB shaped against 4.6 with `--unshaped` (d02cffd), and 4.5
against 4.4 (484d65f). Other work kept the machine over 80% busy, so they show only that the cost is between nothing and
1.2. What shaping adds is a second wake-up for each message, and one more read.

## Calibration

The tests run in virtual time, so they hold on a loaded machine. On real sockets, `BenchmarkRate` gave:

| asked | measured | real TCP with BBR |
| --- | --- | --- |
| 50 Mbit/s | 50.01 Mbit/s | |
| 2,000 Mbit/s | 2,000 Mbit/s | |
| 70 ms | 41.3 MB/s | 42 MB/s |
| 70 ms, 0.1% loss | 25.8 MB/s | 27 MB/s |

Nothing was fitted to get the last row. It follows from a 3 MB window whose acknowledgments wait behind a lost packet.

## Where it is not true to life

Harsher than a real network:
- A chunk arrives whole, and all of it waits for any lost packet in it.
- A chunk above 4 KiB waits behind every busy connection's share, where fair queueing would let a light one through sooner.
- A refused dial takes the longest round trip, since nobody says who refused.
- What is already written keeps its stamp when a cap is lifted: 250 ms, and a chunk for each busy connection.

Kinder:
- There is no slow start, caps count no packet headers (about 4%), and a retransmission is never lost again.
- A one-way cut spares the other direction, although real TCP would stall there for want of acknowledgments.
- A refusal gets through a cut.
- A connection that gets under 8.4 Mbit/s of a full line pushes back before it holds 256 KiB, so less hides in its socket.
- BBR's probes of the round trip were overlooked until runs on real TCP showed them as stalls without any loss. They are
  modelled behind `probe_rtt`, because the scenario format fixes what the default model is.

After a cut, a connection resumes only at its next retransmission, as in Linux: 30 s of silence can cost 20 s more. That is
deliberate, because a protocol that waits for TCP would look fine without it.

## A call that never got through

A dial under a cut has to connect for real, to learn who is at the other end. At first the listener then held a connection
whose end could not arrive through the cut, for 100 s. Cores without a majority dial about 240 times a second, so a cut of
45 s among them used up 20,000 files, and the lab blamed the product. Now the dialer greets last, once its call has got
through, and a listener that was never greeted closes at once.
