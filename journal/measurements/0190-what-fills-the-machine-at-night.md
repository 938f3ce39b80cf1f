# What fills the machine at night

## Problem

fleet-night.yaml puts 993 receivers on 32 threads. Its targets are a p99 of 300 ms and 80 MiB. Both are still missed.

## Figures

One run each, on five virtual machines of one kind. Rows with the same letter ran on one machine, in this order. Runs on A to D measured 24 s in place of 45.
"Fresh" memory had never been touched since boot. On C, D and E a program wrote to 110 GiB first.

| | | p50 | p99 | late pairs | CPU-s/GB | busy |
| --- | --- | --- | --- | --- | --- | --- |
| A | Receivers at nice 10, fresh memory | never caught up | | 88 million | 7.3 | 92% |
| A | f1c961a | 475 | 1,475 | 4,893 | 6.7 | 91% |
| A | Receivers at nice 10 and `SCHED_BATCH`, least interval 80 ms, no spool | never caught up | | 84 million | 6.4 | 87% |
| B | Least interval 80 ms, no spool, cheaper lab; fresh memory | never caught up | | 20 million | 9.3 | 97% |
| B | Least interval 80 ms | 7,438 | endless | 90 million | 7.8 | 97% |
| B | Cheaper lab | 412 | 1,221 | 0 | 6.8 | 92% |
| B | As B's first | 279 | 1,401 | 8,144 | 6.6 | 90% |
| C | Receivers at nice 10 once the load starts | never caught up | | 84 million | 6.8 | 90% |
| C | v0.2.0 | 399 | 1,180 | 0 | 6.7 | 91% |
| C | `--control`, without the fault, 12 s | 63 | 130 | 0 | 6.0 | 80% |
| D | 32 waits for 8, coarser parts, rarer acknowledgments, and the last three cuts below | 795 | 1,958 | 5,884 | 6.5 | 90% |
| D | The same, cores at nice -5 | 3,473 | 5,308 | 85 million | 6.5 | 85% |
| D | Those three cuts, each at half of the receivers | 651 | 1,933 | 211 | 6.7 | 92% |
| E | **The spool's writer wakes by the megabyte** | 270 | 1,286 | 986 | 6.8 | 90% |
| E | Without that (d60f3ed) | 506 | 1,999 | 891 | 6.9 | 91% |

The cheaper lab samples once a second, sets its timers by raw system calls, and has the heap on huge pages.

## The cause

The machine is full. Receivers take 27 threads and cores 2, and fixed trees with no protocol take nine tenths as much for each byte.

- The cores get no larger share than any receiver, so the commit p99 alone is 750 ms or more.
- The fleet spends most of the warm-up on the backlog of its start. A backlog comes in blocks of about 140 KB, where a calm stream has 190 KB, so it costs more for each byte.
- The repair after the 80 deaths has no time to spare, and its seconds set the p99. On E the last 20 s had 250 to 700 ms.
- On fresh memory the kernel and the hypervisor took up to half of all time. The runs that were late by seconds had that, followed such a run, or favored the cores.

A receiver's profile is flat: AES-GCM 11%, socket calls 12%, sleeping and waking 8%, the runtime's monitor thread 7%, gossip 9%, BLAKE3 5%, signatures 4%.
The spool takes 4%, or 13% on fresh pages. About half of the time goes by messages and not by bytes. A second brings 23 pieces, 15 acknowledgments, 10 to 20 statuses and 10 ticks, each to cold caches.

## Each cut by itself

Whole runs differ by more than any cut gains. So each receiver drew its own set of cuts, and its processor time was regressed on those and on the bytes that it sent.
The mean was 25 ms a second on C, and 35 on D, which was working off a backlog.

| cut | ms a second | |
| --- | --- | --- |
| Samples once a second, in the lab | -0.6 ± 0.2 | `peak_switch_share` needs ten |
| No spool | -0.5 ± 0.2 | On C most had stopped spooling anyway |
| Arena on huge pages | -0.5 ± 0.2 | Too little for [its price on fresh memory](0152-what-a-piece-costs.md) |
| Heap on huge pages | -0.2 ± 0.2 | 2.7 MiB more |
| `GOGC=40` | +0.5 ± 0.2 | 1.6 MiB less |
| Socket calls of 66 KiB, to stay in the cache | +0.8 ± 0.2 | |
| Raw calls for the lab's timers | -0.1 ± 0.2 | |
| Ticks wait for the link's next frame | +0.2 ± 0.2 | That is at the sender. As many ticks arrived as before |
| **The spool's writer wakes for 1 MiB or after 500 ms** | **-1.1 ± 0.2** | Kept. 48 fewer context switches a second |

## Wrong guesses

- That the rebuilt gossip had made it dearer. v0.2.0 costs the same, and misses by as much.
- That cores should have priority, as they have machines of their own elsewhere. In four runs of four, gossip then collapsed: 53 to 397 copies crossed regions, and a receiver changed parents once a second.
  Starved cores seem to hold the fleet in step. Without that, some fall behind their neighbors' memory and turn to other regions. This was not traced.
- That longer blocks would do. With 108 receivers on four threads, a least interval of 40 ms took the p99 from 358 to 170, though the second run had no fault. At full size no gain showed, so the pacer is unchanged.

## Left

- The median receiver has 65 MiB. The largest had 77 to 82 in most of the shorter runs that kept up, and 135 in the whole ones, where the killed relays have 30 s to catch up on.
- Acknowledgments for pieces of 200 KB: a longer time between timed pieces still left 9 to 13 a second, since the rules by bytes ask for them.
- A host whose delay wavers around 5 ms stops and starts its spool, and each gap empties it.
- E was slower than the machine of the published figures. depot-storm.yaml had a p99 of 126 there, at 16.9 CPU-s/GB for 10.3, and no run without the change.
  Cut to 24 receivers on four busy threads, it had 215, 213 and 155 with the change, and 241, 193 and 249 without.
  peak.yaml had 164 with the change, and 444 without it while the hypervisor took up to 7% of the time.
