# Why packed commands were slower

**The problem.** On one machine storm-dispatch had a p99 of 266 to 1,106 ms, where random bytes have about 120, and a core grew to 1,117 MiB.
[The last entry on packing](../decisions/1040-where-to-pack.md) blamed the receivers' unpacking. **That was a wrong guess:** a receiver pays 4.0 to 4.2 CPU-s/GB with packing and without.
The trace by stage put the wait at the cores, in "hashing and signing".

## Every block of a backlog was made twice

In a profile with no laggard, a core spent 14 to 16% of its time loading history. After a gap the log is ahead of the signer. The signer told gossip how far the log reached, and
only then signed what waited. So gossip had each of those blocks read, unpacked, packed and signed again, by four goroutines beside the signer: 190 of 200 in a test.
That slowed the signer, and more blocks waited. Random bytes had the same fault, at a smaller price for each block.

Two smaller causes lay beside it.

- **A backlog was packed afresh,** at 4 to 7 ms for each MB, and so was history. Both now copy their batches' runs, which leaves 7% more bytes. Batches have runs of 64 KiB for 16, so copies unpack faster.
- **A returning core** held 256 MiB of fetched blocks unsynced, since packed ones come faster than its writer takes them. It also signed and cached 96 MiB that nobody wanted.

## What each change gains

| change | gain |
| --- | --- |
| No block is made twice | 14 to 16% of a core on a full machine |
| That, with copying in a backlog and the library's update, in a storm of 20 s | p99 from 195, 151, 130 to 130, 124, 111. "Hashing and signing" near the p99 from 38, 21, 13 to 9, 6, 6. The three were not timed apart |
| klauspost/compress 1.21 | Packs 14% and unpacks about 5% faster. Its Snappy encoder, tried for the deprecated S2 one, packs long repeats far worse |
| New tables each 128 KiB, for 64 | Packs 4% and unpacks 5% faster |
| A returning core holds 64 MiB, and signs nothing while far behind | 987 MiB became 493, in one run each |

With all of them, whole runs of storm-dispatch had a p99 of **117, 102 and 108** ms, against 299, 124 and 122 for fbe1aec in turn. Its first run had 3% of its time stolen, so much of the
old figures was the host's doing. Cores took 497 to 519 MiB, for 753 to 1,149, and the catch-up 5 to 6 s, for 7 to 13. broadband had 137, 133 and 123.

**The 92 that was asked is missed.** The commit alone has a p99 of 93 to 102. Once the leader is dead, the p99 of every second is about 100, on a machine that is 81% busy.

## Which codec

Dispatch commands in runs of 200 KiB. The last column adds a relay's roofline, 1.4 CPU-s for each GB on the wire.

| | bytes left | CPU-s/GB to pack | to unpack | to relay and unpack |
| --- | --- | --- | --- | --- |
| None | 1 | | | 1.4 |
| S2 | 0.42 | 1.3 | 0.50 | 1.1 |
| Zstandard with plain literals | 0.35 | 3.5 | 0.55 | 1.0 |
| **Zstandard's fastest** | 0.24 | 3.8 | 0.74 | 1.1 |
| The same in runs of 64; 16; 8 KiB | 0.24; 0.26; 0.29 | | 0.78; 1.04; 1.36 | |
| Zstandard's better | 0.235 | 7.6 | 0.61 | 0.9 |
| Our own, scaled from a run beside Zstandard: "Try a codec whose matches unpack without branches" | 0.27 | 3.5 | 0.54 | 0.9 |

So the codec hardly matters to a receiver. Four levels then ran in turn, in storms of 12 s with all three faults, where the faults make the p99:

| highest level | p50 | p99 | wire | a core's processors | receivers' CPU-s/GB |
| --- | --- | --- | --- | --- | --- |
| None | 97, 73, 70 | 217, 155, 160 | 1.03 | 0.9 to 1.0 | 4.0 to 4.2 |
| S2 | 65, 59, 68 | **138, 115, 143** | 0.47 | 1.0 to 1.1 | 3.9 to 4.1 |
| Zstandard, copying runs | 76, 67, 72 | 162, 135, 161 | 0.28 | 1.0 | 4.5 |
| Zstandard afresh | 73, 70, 74 | 157, 158, 165 | 0.27 | 1.2 | 4.0 to 4.1 |

**S2 is quickest here, and is not the default.** This machine has lines of 1 Gbit/s and is 80% busy. A real fleet has a processor for each depot and some thin lines, which no core can see,
and S2 puts 77% more on each of them. In the last row a backlog was still packed afresh if the lines seemed slower than that. It left 12 to 19 ms at the signer, against 6 to 10 in the row above, so that rule is gone.

## Four peaks do not fit one machine

At 160,000 commands a second, 36 receivers at 2.8 CPU-s/GB need 16.5 threads. Seven cores need 10 or more, and the load about 4, of 32. Cut to 12 s, the p50 was 232 to 663 ms and the p99 8 to 13 s, nearly all of it spent
before a batch, as the busiest client fell behind. S2 did no better. Unpacking alone, at the benchmark's speed, takes 5 threads, and twice that when threads share their processors.

The lab had its part too. It gave a core two threads, and at this rate a core takes 2.2 processors. With 12 receivers the p99 was 4,784, 1,540 and 2,310 on two threads, and
**165, 167 and 185** on four, with all three faults in 12 s. So the lab now adds threads by the load. That machine was 78% busy, and 24 more receivers need 11 threads.
The whole scenario was not run on four.
