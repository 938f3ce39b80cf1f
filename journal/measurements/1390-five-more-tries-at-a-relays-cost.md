# Five more tries at a relay's cost

**The problem.** A relay takes 3.8 CPU-s/GB at peak, for a target of 3.2, and 14.1 with small commands, for 11. A core takes 0.43 of a processor at night, for 0.3.
**All are still missed, and none of the five changes below was kept.**

## Where the time goes

`perf record -g` over 24 to 30 receivers, on a machine that other work had filled, in % of their time:

| | peak | 128 B | night |
| --- | --- | --- | --- |
| Sending, mostly in the kernel | 21 | 15 | 11 |
| Sleeping and waking, and the runtime's monitor | 9 | 18 | 23 |
| Opening parcels | 13 | 3 | 3 |
| BLAKE3 | 9 | 3 | 4 |
| The signature | 8 | 5 | 9 |
| The application's goroutine, with the lab's checksum | 10 | 15 | 7 |

At night a receiver makes about 390 reads and 140 writes a second for 100 pieces, and is switched in 450 times. The monitor thread has 120 of those, and the lab's shaping wakes it twice for a message.
A core makes 3,600 reads and 2,600 writes, and is switched in over 5,000 times. Its profile is as flat as a receiver's.

## Each change by itself

Whole runs differ by more than these gains. So the 60 to 84 receivers of one run were dealt different programs in turn, and each one's time was corrected for its number of writes.
A gain's standard error is 0.5 to 1.2 points. No change was timed so at peak.

| change | gain at night, % | with 128 B | |
| --- | --- | --- | --- |
| AES-GCM in 512-bit assembly: "Open parcels with 512-bit instructions" | 3.2, 3.6 | 4.1 | Into cold memory it opens 9 to 14 GB/s, for 4.2 to 5.4. By the profile that would be about 8% at peak |
| Point additions of 7 multiplications for 9: "Keep a stream key's multiples in affine form" | 0.1, 1.8 | 0.3 | Its tables are a quarter smaller |
| A timerfd for gossip's deadline, so that the monitor does not wake for it | 1.1, 1.2 | 0.1 | The monitor ran 108 times a second for 121. It took over 100 lines, and a second clock for tests |
| "Try reading varints by the word, and filling batches in place" | -0.3 | -0.4 | About a tenth faster in a noisy benchmark |
| A profile-guided build | -2.3 | | One run |

The first two gain, and were removed all the same. Both are cryptography of our own, and the first also needs a test of the processor and a second path. The project takes its speed from Go and well-kept libraries.
The first gain comes for nothing if Go's own AES-GCM comes to use these instructions.

**Threads cost more than any of these.** At night a receiver took 48.6 ms a second with `GOMAXPROCS=4`, and 42.1 with the lab's 1. It was switched in 772 times for 457.

## A change of method, and no gain

The lab took a core's full status 50 times a second, which reads the credentials from disk, and counted that as the core's time. It was 21% of an idle core, 5% at night and 3% at peak.
It now does so once a second, and takes only agreement's part between. In turn, an idle core showed 0.049 and 0.047 of a processor before, and 0.040 and 0.036 after. A deployed core takes what it took.

## Wrong guesses

- That each receiver could draw its program at random. With groups of 24, 18, 16 and 14, the times were 44.6, 45.1, 46.4 and 47.5 ms, and equal groups did not repeat that.
  Probably processes that share a file keep its code in the caches for each other.
- That gossip's timer is what wakes the monitor. It explains a tenth.
