# The time between blocks

## Problem

Blocks waited by the fleet's size, as a guess at what they cost. That was wrong both ways. 180 receivers with idle processors got blocks of 15 to 20 ms.
A few with slow hosts got up to 1,125 a second. And a fleet's size says nothing of how many share a machine.

## The signal

| option | verdict |
| --- | --- |
| The commit time, as before | It rises only if cores share the receivers' machines |
| The kernel's run queue, from `schedstat` | Linux only, and for each thread |
| Go's scheduling latencies | They miss the wait for the kernel |
| The wait of small messages | It has the network's queues in it |
| **How late a timer fires** | Chosen. It is portable, and the simulator's hosts have the same |

A receiver times a sleep four times a second, and puts the median of the last five in its statuses, so one stall counts for nothing. The leader takes the upper quartile of its
neighbors. No sum travels up the trees: a core's two dozen neighbors are a sample. They lie mostly in its own region, so short hosts far from the leader can be missed.

On one machine the signal was 0 at 58% busy, under 2.4 ms at 80%, and 3 to 40 ms above 90%.

## The controller

The least interval follows a multiple of that wait. Simulated p99, with the gossip of f31d17d and one seed: 45 receivers of depot-storm.yaml without faults, each on a host with so many processors,
and 240 of fleet-night.yaml on 5.5 processors.

| | 0.035 | 0.05 | 0.1 | night |
| --- | --- | --- | --- | --- |
| By the fleet's size | 1,409 | 94 | 82 | 7,438 |
| No signal: 200 blocks a second | | 1,606 | 69 | |
| 16 waits, holding the peak for 30 s | | 161 | 104 | |
| 16 waits, rising in 1 s and falling in 8 | 240 | 204 | 79 | 322 |
| The same, falling in 4 s | 240 | 204 | 77 | 457 |
| **8 waits** | 229 | 200 | 79 | 253 |
| 4 waits | 219 | 201 | 69 | 1,212 |
| 2 waits | 214 | 334 | 69 | 1,106 |

Holding the peak kept blocks long for a minute after a fleet's start. The column for 0.05 is a loss. A large piece keeps so slow a host busy for longer, which is
itself a wait, so the interval stays at its bound where half of that would do. It errs on the side of fewer blocks.

Cores in one room commit in a millisecond or two, and still made over 1,000 blocks a second until a host complained. So a busy stream's blocks are at least 3 ms apart.
An idle stream's first block does not wait, and acknowledgments never do.

A wrong guess was that the wide draws were late for short hosts. Of `--wide 200001 --draws 100`, 22 were late before and 20 after 1cc0123, which is noise, and `--why` blamed lines and links for nearly all.
