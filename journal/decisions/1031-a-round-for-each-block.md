# A round for each block, and rest when idle

## Problem

At night a core took 0.64 of a processor, and 0.16 when idle. A block waited up to 20 ms, and three rounds in four ended none.
The profile is flat: the protocol is a sixth of it, and the rest is sockets and waking up. So the number of messages is what counts.

## Steps

Real processes, one run of 7 s each, on a busy machine. The night has 36 receivers here.

| step, each on top of the last | a core's processors | p50, p99 in ms |
| --- | --- | --- |
| Before | 0.72 | 53.0, 76.3 |
| A round and a block every 10 ms; batches mostly out of step | 0.51 | 49.7, 71.7 |
| One batch for each round, timed to reach the leader just before it | 0.48 | 48.6, 69.6 |
| A follower's beat outlasts a round | 0.49 | 47.9, 69.1 |
| The goroutine that reads a message runs the machine | 0.46; alone, 0.58 for 0.62 | 48.1, 69.1 |
| Idle, before | 0.18 | |
| Idle cores beat every 80 ms | 0.054 | |

While a core was dead, each status held back for it caused another to all. The simulator counted more messages from six cores than from seven. That is gone.

night.yaml cut to 8 s, on a quiet machine, in turn:

| | p50 | p99 | commit p50 | a core's processors | receivers' CPU-s/GB | machine busy, % |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 57, 56, 56 | 84, 79, 80 | 42, 41, 41 | 0.68, 0.64, 0.64 | 11.2, 8.5, 8.9 | 32, 27, 28 |
| After | 51, 51, 51 | 71, 72, 71 | 45, 45, 45 | 0.44, 0.42, 0.43 | 11.0, 10.6, 10.8 | 26, 26, 27 |

**It is a trade.** Receivers take a fifth more, and acknowledgments come 4 ms later. A command that comes just as an idle leader dies waits about 190 ms.
**Missed:** 50 and 70 ms narrowly, and 0.3 and 0.04 of a processor. A core now sends each other one batch and one status for a block, which is this protocol's least.

## What failed

- Aiming by the round trip alone. In the simulator batches take 2 ms longer than statuses, so each missed its round, and commits took 50 ms for 43. The leader now says how late each core's batches come.
- Longer rounds where a block spans several. That added 1.6 ms to the median delivery.
- Blocks of 10 ms while a link between cores has a queue. Over queues of 15 ms the leader changed in 13 returns of 16, for 8. The first guess, bursts of batches in step, explained only 15 for 13.
