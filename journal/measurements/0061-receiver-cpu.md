# What a receiver's processor time goes to

**The problem.** The target is 4 CPU-s/GB, and 100 receivers at peak or 993 at night must fit 32 cores. The first
profile of the whole path showed 6.6.

Unless said otherwise, figures are from the lab with 14 receivers at 40,000 commands/s for 10 s, one run each, on a
32-core AMD EPYC virtual machine that was busy with other work. The same program varied from 4.7 to 5.5 CPU-s/GB there,
so each step was also checked by its share of a profile, or by thread. The lab's shaping and checking are included.

## No event loop

Each connection's goroutine reads, verifies, and then calls the machine under one mutex. A loop goroutine would add a
handover to every message, and either verify all blocks on one processor or need a second handover. The machine's
deadline moves with nearly every event, so the one timer is reset only when it moves closer.

## Step by step

| step | evidence | result |
| --- | --- | --- |
| Raw system calls on sockets (8a04583) | The profile explained only 5.0 of 6.6. By thread, the runtime's monitor had a fifth of the time, and 2,000 wake-ups a second | 6.2 to 4.8; the monitor wakes 200 times a second |
| Prepared multiples of the stream key (e1b1857) | Ed25519 was 14% of the profile, all of it against one key | 87 to 23 µs a check, in a benchmark |
| Fetch those multiples before adding (b9b22d1) | At 4,000 commands/s a check still took 11%: the table is cold in a real process | 7% |
| One thread for a lab receiver (386b224) | Each handover between goroutines woke a second thread, which found nothing to do | 5.0 to 4.0. This is a setting of the lab; a deployed receiver gains the same from `GOMAXPROCS=1` |

The monitor does not show in Go's profiler. A system call wakes it if the process was idle, and a receiver is idle
between any two blocks.

## What did not help

- **Reusing buffers.** The guess was that zeroing and collection, 5% of the profile, would go. Two runs each gave 5.4
  and 5.8 without, and 5.7 and 5.8 with. It stayed for [memory's sake](../decisions/0062-receiver-memory.md).
- **Another hash.** SHA-256 with the processor's instructions does 1.5 GB/s, and zeebo/blake3 3.4.
  lukechampine.com/blake3 does 4.2, which was 1.4% of a receiver. But it starts goroutines for each large block, and
  fed in pieces small enough to stop that, it allocates 19 KB a block. Its later version is used now, through its tree
  functions, which do neither. zeebo/blake3 0.3.0 with AVX-512 was no faster than with AVX2.

## The whole machine, kernel included

`perf record -a -g` during `peak.yaml` at 219af10, one run: receivers kept 16.0 processors busy, the cores 6.2 and the
load 1.3. A receiver took in 216 blocks and about 70 small messages a second, and slept 850 times.

| a receiver's time | % | |
| --- | --- | --- |
| AES-GCM, in and out | 18 | per byte |
| The kernel's copies, and its zeroing of new socket pages | 13 | per byte |
| BLAKE3 | 11 | per byte |
| crypto/tls's copies and records | 10 | per byte |
| The application: parsing, and the lab's checksum | 6 | per byte |
| Sleeping, waking and interrupts | 16 | shaping wakes it twice for a message: when the bytes come, and when they are due |
| TCP and the socket calls | 10 | |
| The signature | 6 | |
| Gossip | 3 | |
| Shaping, queues, allocation and the rest | 7 | |

The aim was 3.3, to leave the main number some slack. **It was missed.** Each variant below ran twice for 7 s with 100
receivers, on a machine that ran nothing else. A third round, in which the host took a sixth of the processors, is left out:
five of its eight runs fell behind.

| variant | CPU-s/GB | |
| --- | --- | --- |
| As it was | 3.93, 3.99 | |
| lukechampine.com/blake3 1.5 (c62100d) | 3.90, 3.96 | Kept, and the rows below include it. Checking a 256 KiB block went from 87 to 61 µs in a benchmark (44a8980), but here the gain is within the noise |
| The standard library's signature check | 4.03, 4.21 | See below |
| Blocks sealed at 64 KiB, in place of 128 | 4.26, 4.35 | |
| At 360 KiB | 3.72, 3.79 | Not taken: the median wait was 81 ms against 69 |
| Huge pages for the arena | 3.95, 4.03 | |
| One thread for a core | 4.08, 4.00 | The machine was 73% busy in place of 76, and the median wait 73 ms |

All of `peak.yaml` in turn: 4.42 (it fell behind), 3.87 and 3.87 at 219af10, and 3.78, 3.88 and 3.89 at 94432f9. So the
target of 4 is met, and nothing was gained.

Even with no cost for each block or message, 2.3 would be left, and the one part of that which could go is crypto/tls's
copying, by [a record layer of our own](../decisions/0031-transport.md). A gain that the lab cannot show, since its blocks arrive whole, is in
the same entry: a third of a leaf's time on a real line.

**Wrong guesses.** That the cost was mostly for each block, as it is at night: at peak, blocks twice the size save 5%.
And that a few busy threads tip `storm.yaml` over. With three of them, on a host that took little, its p99 was 123 at
219af10, and 121 and 127 at 94432f9. It was 242, 733 and 6,357 in runs where the host took processor time.

## Is the prepared key worth it?

It is the one place where the project does its own signature arithmetic, on the points of filippo.io/edwards25519. A
check takes 19 µs against 56 in a benchmark. At peak the standard library costs a receiver 3 to 6% more, which is the
difference between meeting the target and missing it, so the key stays. It handles nothing secret, every digit of its
table is tested against the library's multiplication, and it is fuzzed against crypto/ed25519.
