# What a piece costs, and a receiver's memory

## Profile

Real receivers at the night rate, on a busy machine: 45 with the blocks of f31d17d, about 80 KB, and 80 with blocks of about 225 KB. Shares of their processor time.

| | 80 KB | 225 KB |
| --- | --- | --- |
| Writing to sockets, which on loopback includes the other end's TCP | 16% | 12% |
| Reading from them | 10% | 8% |
| Sleeping and waking, in the runtime's scheduler | 13% | 11% |
| AES-GCM, both ways | 7% | 17% |
| BLAKE3 | 4% | 6% |
| Signatures | 9% | 5% |
| Gossip's machine | 12% | 11% |
| Allocation; copying | 4%; 4% | 4%; 6% |
| Lookups in maps, the cache's among them | 2% | 1% |

The profile is flat. `offers` does not show in it. No change to one of these rows is worth more than 2%, so none was made: what counts is how often a node wakes.

A trace of system calls showed an acknowledgment for nearly every piece, and each wakes its reader as a piece does. A fresh piece on a link with no standing queue needs none. Leaving those out
took simulated depot-storm.yaml from 119 messages a node and second to 53, and from 9.3 CPU-s/GB to 8.3, with a p99 of 100 and 107 for 97 and 102. Of `--wide 300001 --draws 100`, 18 were late for 19.

At peak the lab's control took 3.91 CPU-s/GB. The product took 4.14 with the gossip of f31d17d, and 4.18 with that of 0b2f09d: 7% more.

## Memory

A receiver at night had 19 MB of the program's file, 12 MB of heap and 30 to 43 MB of pieces. A relay kept 18 s of every lane in which it had a child, which is 74 MB with all four. Now it keeps only its home lane
for that long, and of the others what a child has yet to get. With `Retain` at 2 s and the new gossip too, the largest receiver of depot-storm.yaml went from 137 MiB to 74.

Huge pages for the arena were weighed and dropped. Their first use took 3.6 CPU-s/GB on a virtual machine, against 0.6 for small pages.

## fleet-night.yaml on one machine: missed

| gossip | p50 | p99 | CPU-s/GB | machine busy | MiB, median and most |
| --- | --- | --- | --- | --- | --- |
| f31d17d's, `Retain` 3 s | 210 | 4,424 | 6.3 | 90% | 78, 136 |
| 0b2f09d's, fewer acknowledgments, 2 s | 4,080 | never caught up | 7.3 | 96% | 67, 79 |
| The same, run again | 259 | 3,244 | 6.4 | 90% | 68, 89 |

The target is 300 ms. The interval went to its bound of 80 ms, but a block ends before it outgrows one piece, so there were still about 22 a second. 993 receivers at 6.4 CPU-s/GB take 26 of the
32 threads, and the cores then starve: the commit p99 was 2,700 ms and more. The machine was full from the start of the warm-up. In two runs it had room some seconds after the 80 relays died, and carried blocks of 30 ms.
A guess, not tested, is that the first 45 s also pay for touching 70 GB of fresh memory and for the backlog of the start. No run of an earlier commit was made on that machine.
