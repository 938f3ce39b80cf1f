# Conditions and Get beside etcd

**The problem.** The three comparisons had run only on a starved machine, where all missed. These runs had a virtual machine with 32 AMD EPYC
threads to themselves. In `bench/peers`: `go run . --experiments conditions --stretch 0.375`, and `--experiments node,get --stretch 0.4`.
So a load lasts only 1.2 to 3.2 s. Commas separate runs, and every run with figures passed the check of its verdicts and reads.

Series A is of 008299c3. Series B is of 9a302deb, with the same product. In B's first and third runs the host withheld about
105 processor-seconds, against 1 to 7 in all others.

| target | Tidewater over etcd's best | |
|---|---|---|
| Conditional commits, 3 times | 3.0 to 3.9 from a cache with 4,096 callers; 1.3 with 64; 0.8 to 0.9 after a current `Get` | met only from a cache, with many callers |
| From Node, twice | 0.7 in A, 0.8 to 0.9 in B; 1.2 to 1.7 times the gRPC client `etcd3` | **missed** |
| A current `Get`, no slower | takes 1.5 to 2.2 times as long | **missed** |

## Thousands of conditional commits a second

| stands on, callers | Tidewater, A | etcd at the leader, A | Tidewater, B | etcd at the leader, B | etcd spread, B |
|---|---|---|---|---|---|
| a Get, 64 | 4.1, 4.2, 4.2 | 5.3, 5.3, 5.0 | 3.2, 4.1, 2.0 | 3.9, 5.5, 5.4 | 4.0, 4.1, 4.0 |
| a Get, 1,024 | 11.6, 11.2, 11.5 | 8.9, 9.0, 8.4 | 8.0, 10.3, 6.4 | 7.6, 9.2, 9.2 | 13.1, 13.2, 13.0 |
| a cache, 64 | 11.0, 11.2, 11.1 | 8.1, 8.7, 8.0 | 6.6, 10.9, 4.8 | 4.7, 8.7, 8.3 | 7.0, 7.2, 7.2 |
| a cache, 1,024 | 34.0, 48.3, 48.7 | 10.4, 10.5, 10.1 | 27.5, 49.0, 28.1 | 8.0, 10.2, 10.8 | 10.1, 13.4, 13.2 |
| a cache, 4,096 | 40.2, 49.7, 51.9 | 8.9, 9.6, 8.5 | 29.1, 46.6, 33.4 | 6.5, 8.7, 7.1 | 8.0, 11.7, 11.8 |

In A, all three runs of etcd with spread callers failed with "too many requests". That is back pressure, so callers now wait 10 ms and
send again. It matters: spread is etcd's best with many callers. In B's disturbed runs the best ratio is only 2.2 and 2.5.

## From Node, with 64 callers

| | commits a second | both calls, p50 in ms | Node's processors |
|---|---|---|---|
| Tidewater, A | 1,865, 1,986, 2,020 | 28, 27, 27 | 1.34 |
| Tidewater, B | 2,260, 2,406, 2,254 | 25, 23, 25 | 1.31 |
| `etcd3`, spread, A | 1,361, 1,418, 1,614 | 41, 40, 35 | 1.63 |
| `etcd3`, at the leader, A | 1,328, 1,430, 1,663 | 42, 39, 33 | 1.65 |
| etcd's JSON gateway, no TLS, A | 2,513, 2,762, 2,731 | 21, 20, 20 | 1.19 |

## A current Get, p50 / p99 in ms

| callers | Tidewater, A | etcd at the leader, A | Tidewater, B |
|---|---|---|---|
| 1 | 2.2 / 3.2, 1.8 / 2.8, 1.8 / 2.8 | 1.0 / 1.5, 0.9 / 1.3, 0.9 / 1.2 | 1.9 / 2.8, 1.7 / 2.7, 1.9 / 2.8 |
| 64 | 3.8 / 7.6, 3.8 / 7.5, 3.9 / 8.0 | 2.2 / 6.7, 2.0 / 5.1, 2.0 / 4.8 | 4.1 / 9.3, 3.7 / 7.6, 5.4 / 12 |
| 1, beside 8 writers | 5.3 / 8.5, 5.2 / 8.9, 4.2 / 8.5 | 3.1 / 5.5, 2.9 / 5.1, 2.8 / 4.9 | 6.1 / 9.5, 4.4 / 6.9, **42 / 47** |
| 64, beside 8 writers | 7.7 / 14, 8.4 / 13, 8.1 / 14 | 5.5 / 9.5, 5.2 / 8.9, 5.0 / 9.4 | 10 / 19, 8.2 / 13, **36 / 44** |

Spread over its members, etcd's p50s are 0.9 to 1.0, 2.4 to 2.5, 2.7 to 2.9 and 6.9 to 7.5.

## The causes

These come from the code and from sums, not from a profile.

- **An idle Get** meets no timer and no sync. It takes three round trips: to the receiver, from there to a core, and among the cores. etcd at its
  leader takes two, without TLS. At etcd's 0.45 ms for each, the limit is about 1.35 ms, and we are at 1.8. But etcd's followers take three in 1.0 ms, so
  the larger part is the cost of our two unary HTTP calls. A read index over the link that the receiver has open would save one.
- **Beside writers** the core must first apply what a quorum has accepted. Then the block must end (`leastSeal`, 3 ms) and travel. That adds 3 ms, where
  etcd adds 2. On a starved host the pacer spaces blocks by up to `longestSeal`, 80 ms, and a current Get waits for the next. That fits B's third run,
  and the 137 to 166 ms of the starved machine. The fix would be to end a block when a read waits for it, or to answer without it if it has none of the keys.
- **Commits after a Get** are a closed loop. With 64 callers a turn takes 14 ms: 8 for the Get and 5 for the commit. Three times etcd needs 3.6 ms, which is
  less than either system's commit alone. With 1,024 callers, 15,500 Gets a second are about the 16,000 that 64 idle readers reach.
- **Node** is bound by its one thread. Twice etcd is 5,400 a second, which is more than the 4,200 that 64 callers reach from Go.

## What was tried

| change | gain by itself | |
|---|---|---|
| Node makes its TLS context once. An `Agent` that is given `cert`, `key` and `ca` puts them in its pool's key at each call | From A to B, the median rises by 14% | kept in the benchmark; `examples/node` does not do it yet |
| Four rounds of a read index at once (20022c7a), since a caller waits out the round under way | In the quiet pair of runs: commits after a Get with 64 callers 4.1 to 4.8; 64 Gets 3.7 to 3.3 ms, and beside writers 8.2 to 7.6 | not kept |

The second was the guess for most of the gap between 1 and 64 callers, and explains only a part. Its other two runs were disturbed too: 2.4 and 2.0 thousand
commits, and the last was cut off by a time limit. It meets no target, can quadruple a fleet's calls at the cores, and lets an older index
replace a newer one in `node.Wanted`.
