# Where to pack

At the peak every depot took in 328 Mbit/s. Dispatch commands shrink to a quarter, so the question was who packs, and when.

## The codecs

`go test ./internal/pack -bench .`, on dispatch commands:

| runs of | 2 KiB | 8 | 16 | 32 | 64 | 256 | CPU-s/GB to pack; to unpack, from 16 KiB on |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zstandard's fastest | 2.4 | 3.5 | 3.8 | 4.0 | 4.1 | 4.2 | 3.4 to 4.1; 0.9 to 1.2 |
| S2 | 1.6 | 2.0 | 2.2 | 2.3 | 2.3 | 2.4 | 1.3 to 1.6; 0.45 |

## At intake, and then never between cores

The core that takes a command packs its batch. No other core packs that for a link or a disk, also not in a refill. A first plan had the core that
serves a refill pack by its own policy. Its choice would then have set the size of another's log, and through a retention by size the trim point.

Seven cores on one disk commit 370,000, 409,000 and 422,000 dispatch commands a second (`bench --dispatch --rate 0 --duration 12s`). 2c955e5 had
committed 249,000 of that size, in another run.

## At the block

Three ways were built. Each had one run of four-peaks.yaml, cut to 18 s, with all 43 nodes on 32 threads. All three were overloaded, so only these columns say anything:

| | commit | bytes on the wire | ms to pack and sign, near the p50 | receivers' CPU-s/GB | seconds for the whole run |
| --- | --- | --- | --- | --- | --- |
| Copy every run of the batches | "Try packing only at intake" | 0.286 | 6 | 3.5 | 45 |
| Copy runs from 16 KiB on | level 2 | 0.286 | 11 | 3.7 | not timed alone |
| Pack each part afresh | "Try packing every block afresh" | 0.263 | 113 | 3.4 | 59, with 7% stolen |

Afresh saves 8% on every line of the fleet, and most of the codec's tables, whose building took 14% of a receiver's time in a profile. But it costs each core
4 CPU-s/GB in one goroutine. So it is the policy's top level, and a core copies runs once that would take half of a processor. Copying short runs too lost, since a quiet
stream's batches pack only by 2.4.

## What is signed

The plan for format 5 was to sign each part's packed length beside the plain hash. A relay would then unpack before it could check and pass on, at every hop,
and would unpack bytes that nobody had signed. A core now signs the root of a tree over the packed parts. That fixes the length too, costs 65 bytes a piece,
and a relay hashes a quarter of the bytes. The plain hash stays, for subscribers and archives.

## The policy

A level that makes the wait least on the lines that a core can see would stop packing in a fast data centre, and strand the one depot on a thin line.
So a core packs as tightly as it can afford. Random bytes cost 1.0 µs for a batch and 1.8 µs for a block (`go test ./internal/press -bench .`), and travel as before.
With 30 receivers on lines of 1 Gbit/s, a peak that turned random for 6 s of 14 had a p99 of 122 ms, and nothing late.

## What limits the figures

Unpacking is 47% of a receiver's time. That is nothing for a depot, but the lab's one machine does it for every receiver.

| | p99 in ms | |
| --- | --- | --- |
| broadband, cut to 18 s with all its faults, at level 2 | 297 | Receivers took 19 of the 32 threads, and work waited for one 60% of the time |
| The same with 30 receivers and no fault | 78 | |
| four-peaks, cut likewise | 23,000 | Receivers would need 22 threads. A commit then takes up to 170 ms, and clients fall behind; the busiest may have 8,192 commands under way, and sends 40,000 a second |
| broadband; fleet-broadband, simulated | 92; 112 | Each node has a host of its own |
| four-peaks, simulated | 440 | Not traced. The simulator's costs for agreement and packing take 96% of a core's host |

Not tried: S2 for blocks when receivers report waits for a processor, and either scenario on several machines.

Whole runs of 63ae157 say the same. storm-dispatch had a p99 of 1,106, 336 and 266 ms, where storm's random bytes have about 120, and a core grew to 1,117 MiB.
So on this machine packing does not pay, and the policy cannot see that: it weighs the core's processor, and not the receivers'.
