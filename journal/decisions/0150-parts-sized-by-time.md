# Parts sized by time

## Problem

At each hop a piece waits for its own time on the line, times the copies ahead of it. A block of up to 256 KiB travelled whole, and
a larger one in parts of 128 KiB: 8 to 16 ms a copy on 125 Mbit/s. The stream makes such blocks after every takeover, and so they decided
the p99 of depot-storm.yaml even with short blocks.

## Who chooses the size

A receiver takes the lanes of one block from different cores, live or from their logs, so all must cut it alike for ever.

| option | why not |
| --- | --- |
| A smaller constant | A fleet on 1 Gbit/s at peak would get 2,600 pieces a second in place of 200 |
| Each core cuts for its own children | A cursor would have to count bytes, and a relay would have to cut again for each child |
| **The leader, in the decided value** | Chosen. One byte in the value and in the header. 0 is the old layout, so stored blocks need no migration |

The leader takes the median uplink that its neighbors report, and the largest power of two that takes at most 2.5 ms there. A part is a branch of
BLAKE3's tree, so it must be a power of two, and 16 KiB is what the hash takes at once. The first limit was 3 ms. Real uplinks of 15 MiB/s
were then measured as 16 to 27, and the size kept flipping to 64 KiB.

## What 128 parts need

- **A path in place of all tops.** Those would be 4 KiB on a part of 16. A path is at most 224 bytes.
- **Positions.** Chunks' numbers take 59 bits, so 7 bits of part do not fit. But a cursor belongs to a lane, which fixes the part modulo 4. The position keeps the rest, in 5 bits.
- **One check of the signature.** The first plan was to remember a checked signature. That fails, since each lane may carry another core's. Skipping the check would let
  a neighbor have an honest relay pass on a bad seal, and be shunned for it. So a later piece with the same claim takes the seal that was checked.

## Short blocks, or one block over all lanes

depot-storm.yaml, simulated with the gossip of 0b2f09d shortly before it landed, seeds 32 and 33. The sizes were forced with `seal_bytes`, `part_bytes` and `seal_every_seconds`.

| blocks | parts, KiB | p50 | p99 | CPU-s/GB |
| --- | --- | --- | --- | --- |
| 15 ms, as before | 128 | 80 | 177, 171 | 6.0 |
| 5 ms: shorter blocks alone | 128 | 56 | 184 (one seed) | 9.3 |
| 15 ms: smaller parts alone | 32 | 67 | 121, 114 | 8.9 |
| 25 ms, a part for each lane | 32 | 74 | 132, 125 | 8.2 |
| 15 ms, a part for each lane | 16 | 63 | 110, 111 | 11.8 |
| **5 ms, about one part: the policy** | 32 | 56 | **102, 99** | 9.3 |

Short blocks win the median, and small parts the p99. A long block over all lanes saves signature checks, but those are a tenth of a piece's cost (journal 152), and it adds its own
length to every wait. The simulator charges a check for each piece, so it overstates the cost of those rows by about that tenth. The loser is 9961d98, "Try long blocks with a part for each lane".

Real processes on one quiet machine of 32 threads, with the gossip of f31d17d, one run each. The candidate has journal 151's intervals too.

| | before, 0422f13 | after, 29c280a |
| --- | --- | --- |
| depot-storm: p50, p99; CPU-s/GB | 108, 252; 10.8 | 83, 224; 14.1 |
| storm | 89, 198; 4.2 | 78, 164; 4.1 |
| Most commands a second, `bench/local.sh most` | 304,000 | 297,000 |

The host took 60 and 69 s of processor time from the two runs before, and 15 and 2 from those after, so the gain on storm may be its doing. Its parts stay at 128 KiB.

## Left

A snapshot's chunks still travel whole, at 256 KiB.
