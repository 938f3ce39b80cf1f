# What wakes a receiver

**The problem.** The targets are 3.0 CPU-s/GB at peak and 4.5 with 993 receivers at night. After the rebuild of gossip, 100
receivers at peak took 4.0 to 4.1 on a 32-thread machine that ran nothing else (five runs of `peak.yaml` and `storm.yaml`).
Work there waited for a processor over 40% of the time, so this cost is in the main number too. **The target at peak was missed.**
The one at night was not measured at full size. One change of 3% was kept.

## Where the time goes

`perf record -g` over the lab's receivers, on a busy machine. Night is 27 receivers at 4,000 commands/s, and peak is 15 at 40,000.

| % of a receiver | night | peak |
| --- | --- | --- |
| AES-GCM, in and out | 7 | 19 |
| Reading and writing sockets, in the kernel | 17 | 20 |
| Sleeping and waking | 18 | 8 |
| The runtime's monitor thread | 7 | 2 |
| BLAKE3 | 4 | 9 |
| The signature | 6 | 8 |
| Copies outside the kernel | 4 | 7 |
| The application: parsing, and the lab's checksum | 5 | 9 |
| The gossip machine | 9 | 6 |
| The rest: TLS records, shaping, the lab's samples, allocation | 23 | 12 |

Nothing stands out. At night every line is slow because it runs on cold caches, so what counts is how often the node wakes:

| each second | pieces | Acks | statuses | ticks | the relay's timer | sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| night | 56 | 27 | 10 | 12 | 19 | 350 |
| peak | 211 | 42 | 13 | 10 | 26 | 590 |

The lab's shaping wakes a node twice for each message.

## Each change by itself

Four programs ran side by side, three times, each with 21 receivers at night. Each row includes those above it.

| | CPU-s/GB | |
| --- | --- | --- |
| Before | 8.59, 8.94, 7.98 | |
| The timer follows a deadline that moves away (9eb7f79) | 8.32, 8.41, 7.85 | Kept |
| Ticks go only with statuses while the stream grows | 8.33, 8.60, 7.78 | No gain, and a test of a long absence failed |
| A calm link is acknowledged each MiB or half second | 7.84, 7.86, 7.27 | Removed |

**The timer.** [The earlier choice](../measurements/0061-receiver-cpu.md) was to leave it alone when the deadline moved away. The new machine's deadline is at most
100 ms off and is hardly ever reached, so nearly every firing was for nothing. Now there are none at night.

**Fewer Acks** (e0c987c, removed in c304697) cut them from 27 to 7 a second. The first version took a new link for a calm one, and
64 of 280 wide draws were late, against 55. The second had a link earn its calm by 16 Acks, and was within the noise: 68 of 300
against 66. But four tests failed with it that passed without, also when the old interval was moved by 3 ms either way as a control. In one
of them a reader waited 3.3 s. Sparing only by bytes still failed two. The likely cause is that the estimate of an uplink has no other samples; that
was not traced.

## Tried or weighed, and left

- **Reading a block through once before parsing it.** Parsing chases one cache miss for each command, up to 3% on a full machine. The extra pass
  cost what it saved: the application was 6.6 and 6.2% with it, and 6.5 and 5.8 without.
- **Writing on the caller's goroutine.** The writer's loop, less its writing, is under 1% with one thread.
- **One signature check for all pieces of a block.** No block had several pieces in these runs. It could save 5% with large commands.
- **A record layer of our own.** The copies that it would remove are under 3%. The rest of the copying is the first write to cold memory, which would only move.

## What could reach 3.0

Only fewer passes over each byte. Go's AES-GCM works on 128 bits at a time, where this processor can do 512. And a relay decrypts and
encrypts again what is signed already. If cores encrypted a body once for the whole fleet, relays could pass it on as it is, for
perhaps a fifth less. That needs a key that all receivers share and that changes with each revocation, so it was not begun.

**Wrong guesses.** That handovers between goroutines, allocation and the machine's work after each event were large. They are about 1, 2 and 3% at peak.
