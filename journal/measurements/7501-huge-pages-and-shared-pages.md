# Huge pages for receivers, and shared pages for hubs

Both were built, and neither was kept. **So the lab's targets and the hub's are still missed, or not shown.** The machine is that of [entry 7500](../decisions/7500-fewer-writes-and-fewer-threads.md).

## Where a receiver's time goes

With 3 cores and 12 receivers on five processors, the packed peak took 3.1 to 3.4 CPU-s/GB in four runs with under 5% stolen, for a target of 3.2. Fleets of 100 have taken more. Night, with 24 receivers, took 12.7 and 13.3, for 8.7.
All but one of these runs had half of their receivers in the trials below.

| packed peak | % |
|---|---|
| Zstandard: sequences 25, literals 11, tables and the rest 3 | 39 |
| Sleeping and waking, with the runtime's monitor and the lab's second wake-up | 9 |
| Sockets | 9 |
| The signature | 7 |
| AES-GCM and BLAKE3 | 6 |
| The lab's checksum | 4 |
| Gossip's machine | 4 |

Unpacking already writes to the arena's lowest free place, with the library's fast copies. Only [another codec](1150-why-packed-commands-were-slower.md) would change it.

## Huge pages

Half of a run's receivers got them after 5 s. The gain is the change of their time against the other half's.

| | night, % | packed peak, % | memory |
|---|---|---|---|
| Go's heap, moved by another process | -8.7, -5.8 | -3.2, -8.3, -3.8 | 2 to 3 MiB more, of 80 to 114 |
| Every page that is three quarters full, moved by the receiver (a296e463) | -2.4, -3.7, +6.3 | +7.7, +12.6, +14.1 | Within 1 MiB |

The first row looked like a gain, **but leaves out the moves,** which the other process paid for. The receiver rests 20 times as long as each move takes, and managed 6 to 13 in about 2 s, or only one when most of the time was stolen.
So a move seems to take 10 to 100 ms here, probably because the hypervisor must first back the new page. Whatever touches that page waits. The second row was timed while moves went on, so it would gain in the end,
but a relay must not stall for a few percent. A host whose `transparent_hugepage` is `always` should give the heap such pages without moves, which was not tried.

## Shared pages

A hub sends the same encrypted parcel to each child, and the kernel clears a page and copies into it each time. 7e5ac5bd writes the parcel to a file in memory once, and uses `sendfile`. Its benchmark does both in each round, on loopback.

| µs for each child, copied; shared. Medians of three | 16 KiB | 56 KiB | 150 KiB |
|---|---|---|---|
| 20 children | 10; 13 | 15; 20 | 43; 44 |
| 40 | 12; 15 | 19; 20 | 46; 49 |
| 160 | 15; 17 | 27; 24 | 50; 46 |

A first profile had promised 30%, without the file's cost. A tenth of the write, for the largest hubs only, does not pay for a second way to send. A real network card was not tried.

**The roofline.** At 185 pieces of 56 KiB a second, writes alone allow 200 depots a processor. They are about half of a hub's time, so 160 needs fewer pieces, which is a longer wait.
A hub with 100 depots took 0.8 to 1.1 CPU-s/GB sent, which would be 90 to 120 depots a processor. But half of the time was stolen and the load fell behind, so that is no measurement of the target.

## Not built

- **One kernel timer for all standing ones.** [An earlier trial](1390-five-more-tries-at-a-relays-cost.md) gained 1% with gossip's alone, and tests would run on a second clock.
- **One wake-up for each of the lab's chunks.** It needs a timer that another process can set, helps only on one machine, and saves a deployed receiver nothing. By the table above it is part of 9%.
