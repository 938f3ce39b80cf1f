# One port, and few system calls

**The problem.** A relay takes in 41 MB/s and sends up to three times that, and 100 of them share a test machine, so a
hop may cost about 2 CPU-s/GB. crypto/tls makes one system call for each 16 KiB record, in both directions.

## What a hop costs

`BenchmarkHop` sends one block at a time over loopback and counts the processor time of both ends, wake-ups included.
It keeps both options, so the comparison can be run again. CPU-s/GB, median and range of five runs with GOMAXPROCS=2,
on a 32-core AMD EPYC virtual machine that was overloaded with other work:

| block | crypto/tls alone, written by the caller | with the send queue, gathered writes and read-ahead |
| --- | --- | --- |
| 16 KiB | 3.7 (3.1 to 3.8) | 4.2 (3.7 to 4.6) |
| 128 KiB | 2.9 (2.8 to 3.3) | 2.2 (1.5 to 2.5) |
| 256 KiB | 3.0 (2.8 to 3.0) | 1.6 (1.4 to 2.3) |

Small blocks get worse: they gain nothing from gathering, and pay for waking the writer's goroutine. That goroutine is
what keeps a stuck peer from blocking a sender, and crypto/tls cannot be written to without the risk of blocking, so it
stays. At 128 KiB the profile was 45% system calls, 25% AES and 13% copying.

The buffers for gathering and for reading ahead come from one pool, and are held only during a write or inside a frame.
A buffer for each connection would be simpler, but 1,000 clients would pin over 500 MB on each core. The frame's header
says whether reading ahead is worth a copy.

**A wrong guess:** that BBR's pacing timers were why a 16 KiB hop took 60 µs on loopback. With Reno, and without
`TCP_NOTSENT_LOWAT`, two runs each gave 5.6 to 6.7 CPU-s/GB, against 5.2 and 6.8 with both. So loopback gets no
special case.

## A block that trickles in

On loopback a block arrives whole. On a real line it comes a few packets at a time, and the reader woke for each few.
The frame's header says how much is to come, so a reader that must sleep sets `SO_RCVLOWAT` to that, less the one record
that TLS may already hold (4db6af0). A reader that finds its bytes there pays nothing.

One core at peak, in a network namespace whose loopback had 1,500-byte packets, offloads of 16 KiB and a token bucket,
on a busy machine:

| CPU-s/GB of a receiver | before | after |
| --- | --- | --- |
| One leaf, 2 Gbit/s | 4.15, 4.51, 3.86 | 2.79, 2.83, 2.82 |
| Six receivers, 5 Gbit/s in bursts of 70 KB | 4.75, 4.54 | 4.36, 4.42 |
| The same with offloads of 64 KiB | 3.36, 3.35 | 3.10, 3.55 |

The leaf woke 1,200 times a second in place of 2,400. The lab's shaping sits between the two layers and does not pass
the hint on, so a shaped run on several machines does not have this gain.

## Too many handshakes at once

Seven cores hold 210 connections, and each started a new dial every 200 ms while its earlier ones went on, so that a lost
first packet would not delay a healed link. On a machine short of processors the new handshakes starved those that they
were waiting for. Since 782abd1 only the control connection overlaps its dials. The payload connections wait for it, dial
one at a time, and no faster than dials have been finishing. [Coming back](0018-coming-back.md) builds on that.

## Read against tcp(7), socket(7) and crypto/tls

- Keepalive was meant to free any vanished peer in 30 s, but it probes only an idle connection. With data under way,
  tcp(7) gives up to 20 minutes, and a core does not watch its clients. Accepted sockets now have a `TCP_USER_TIMEOUT` of
  30 s (ff43279). Dialed ones do not: it also ends a connection whose window stays shut, which is how a core pushes back.
- crypto/tls answers a key update but never starts one: see below.

## New keys

RFC 8446, section 5.5, allows AES-GCM 2^24.5 full records with one key. That is 390 GB, which a connection that carries
the whole stream reaches in under three hours. The margin of 2^-57 shrinks with the square of the bytes, to about 2^-37
after a year. At first that was left, and stated in the security page. The options:

| option | cost |
| --- | --- |
| Close the connection at the limit | A repair in the tree each time. 2,500 receivers take in 128 GiB every 1.3 s |
| Let each protocol retire a connection gracefully | No wait, but gossip, agreement and the client would each need their own way |
| ChaCha20-Poly1305, which has no such limit | Go does not let a program choose among TLS 1.3's ciphers |
| Seal a KeyUpdate ourselves, with the secrets from the key log | crypto/tls would go on writing with the old key |
| **A new session on the same socket** | One handshake, and two reads for a small record while it lasts |

The new handshake travels in frames of the old session, so data never stops. The catch is that crypto/tls reads ahead, and
would swallow the new session's first record. So the layer below follows the records' lengths, and during a renewal hands
over one at a time. A released node ends a connection on an unknown kind of frame, so the dialer offers renewal by a second
ALPN name, which a released node overlooks. HTTP is not covered: net/http takes over the TLS connection itself.

To see the cost, the limit was lowered to 2 MiB, which makes about 80 renewals a second in a 21 s copy of quiet-peak with 12
receivers at 10,000 commands a second. Two runs each, in turn: the p99 from submit to delivery was 77 and 78 ms with them,
and 77 and 78 ms without.

## Not built

- *Our own record layer on exported keys* would save some of the copying, which is 13% at most. That is not worth
  owning a cipher's nonces.
- *HTTP/2 streams for the protocols* would share one TCP connection, so a lost packet of a payload would hold up a
  vote, and its flow control would hide the depth of a queue from the sender. ALPN gives each protocol its own
  connection on the same port, and leaves HTTP to the API.
