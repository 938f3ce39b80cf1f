# A simulator that predicts

**The problem.** The fleet simulator cut 50 blocks a second whatever the fleet, counted only from the commit, and had no host that stalls. For
fleet-storm.yaml it gave a delivery p99 of 87 ms where real machines had 218 to 487 ([entry 105](../measurements/0105-the-full-size.md)). A change to the size of blocks could not be tried in it.

| way to cut blocks | why, or why not |
| --- | --- |
| Run the real agreement beside gossip | Exact, but it needs payloads and a log, and a draw would cost many times more. Not built |
| A formula copied from the policy | It would not follow a change. Not built |
| **Ask the real policy, and copy only the leader's rounds** (72fccae) | The policy sees the scenario's round trips and the receivers that the leader's gossip knows |

The wait before the commit is the time in the leader's rounds, plus the delays from client to leader to a majority. It has no queue.
The commands, fleets and faults of every seed are as before, and `--block-kib 160` cuts the old blocks.

## Against real runs

All are of f31d17d's gossip. Times are in ms, and the simulated figure comes first.

| scenario | p50 | p99 | delivery p50 | delivery p99 | catch-up, s |
| --- | --- | --- | --- | --- | --- |
| depot-storm, two seeds | 95; 110 | 219, 227; 258 | 53; 61 | 167, 177; 208 | 14; 15 |
| fleet-model with 41 receivers a region, run for real afterwards on 10 machines | 94; 106 | 159; 204 | 51; 51 | 102; 116 | 15; 15 |
| fleet-model | 117 | **230; 487** | 74; 95 | 172 | |
| The same, 41 to a host that is two thirds busy; and with 2 ms of noise | 117; and 127 | 248; and 248 | 74; and 84 | 189 | |
| The same hosts, each stalling for 50 ms in 10 s on average | 120 | 319 | 76 | 266 | |
| The same, for 100 ms | 125 | 442; 487 | 81; 95 | 391 | |
| 20 s of fleet-storm, two to a host, with those stalls | 74; 136 to 177 | 268; 301 to 864 | **36; 61 to 65** | 229; 218 to 487 | |

The first two rows are within 25%, and nothing was fitted to them. **The p99 of fleet-model is not predicted.** Full hosts, the first guess, add only 18 ms.
Stalls of 100 ms reach it, but that length was chosen to fit: no stall was measured in the real run. On the 10 machines of the second row
[the witness](0139-a-witness.md) saw none over 11 ms, and there the same stalls would give 610. So the real run's tail may have another cause, such as slow commits or further changes of leader.

Receivers cost half of what they do in the lab at this rate: 5.5 to 5.7 CPU-s/GB against 11.4 to 11.8. The costs were left, since the draws' hosts are sized by them.

## What the real blocks showed

- A small fleet gets 200 to 1,000 blocks a second. With pieces of 1 KiB, a line of 7 Mbit/s then carried a stream of 8.3: frames of up to 4 KiB overtook any queue
  without limit. They now share a lane of half the rate, as in the lab.
- Of the wide draws from 200001, 22 of 100 are late, and 23 with the old blocks.
- Four of CI's 1,000 chaos seeds (74, 192, 602, 866) and three of its 64 ordeals (6, 24, 54) are late, and three of the written tests miss their bounds. With the old blocks 192 and 24 are still late,
  and 24 holds without the new lane. None of their bounds was changed.
- The test of the simulator's own limits names the old blocks, because its hosts are sized for them.
