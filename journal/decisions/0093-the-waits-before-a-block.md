# The waits before a block

## Problem

A command waits four times: in its client, for a batch, for a round of proposals and for its block's end. The first three
followed each node's own commit time, so the western cores, whose commands set the p99, waited longest. The last was 16 ms at the
night rate, for six receivers as for a thousand.

## The roofline

In ms, for a western command once a core in the middle is dead. Such commands set storm.yaml's p99.

| stage | the links alone | before | now, with 6 receivers | with 100 |
| --- | --- | --- | --- | --- |
| Client | 1 | up to 4 | up to 1 | up to 1 |
| Batch | 0 | up to 6.2 | up to 1.1 | up to 2.7 |
| Round | 0 | up to 5.5 | up to 2.2 | up to 5.3 |
| West, middle, east and back; jitter; a sync | 70, 2 to 4, 0.5 | | | |
| Block's end at peak | 0 | a round, for the rest of each round | 0 | 0 |
| Block's end at night | 0 | up to 22 | 0 | up to 21 |

A core's profile is 40% system calls and 10% the scheduler, nearly all for sockets and the log, and 6% the protocol. A message is
one write already. So it cannot get much cheaper, and the choice is how many to send: 48 statuses and 7 syncs for a round, and 42
messages for a batch from every core.

## Each change by itself

storm.yaml cut to 14 s, with 45 receivers so that the machine is half idle; three runs each, in turn. The figures are of the median
second after the power cut: submit to acknowledgment, and the p99 of submit to delivery.

| each on top of the last | commit p50 | commit p99 | delivery p99 | CPUs per core |
| --- | --- | --- | --- | --- |
| Before (four runs) | 51.5, 48.6, 48.1, 48.1 | 101, 95, 95, 95 | 112, 108, 108, 111 | 1.01, 0.89, 0.88, 0.86 |
| A block ends with its round (849c8e5) | 53.5, 49.2, 47.6 | 99, 95, 94 | 121, 109, 107 | 0.93, 0.90, 0.86 |
| Its wait by the fleet; [the heir](0094-the-heir-complains-first.md) | 49.7, 51.7, 47.9 | 101, 99, 94 | 111, 111, 110 | 0.91, 0.94, 0.90 |
| Waits by the 90th percentile of syncs (95f380f; lost) | 53.0, 52.5, 52.5 | 98, 98, 97 | 113, 112, 110 | 0.77, 0.79, 0.76 |
| The client gathers for 1 ms at most (e4b93b3) | 51.2, 50.9, 51.2 | 95, 94, 96 | 111, 111, 111 | 0.80, 0.81, 0.79 |

The client's change takes 2.5 ms off the p99 of commits. Ending a block with its round is within the noise at peak, as it was
[the first time](0014-pacing-the-cores.md). It is kept because a block can then wait for nothing at all in a small fleet.

## The signal for batches and rounds

| signal | result |
| --- | --- |
| The 90th percentile of syncs (95f380f) | It stood at its upper bound. A sync was timed from its first record, and a block's record is held back for the next round, so the wait fed itself. On a tmpfs a "sync" took 1.7 ms, and takes 0.25 when timed from the vote |
| How long the core oversleeps (b4174e0) | It stood at its lower bound, 1.5 and 3 ms: the 90th percentile is 0.3 to 0.8 ms on a machine that is 68% busy. Against 265f100 at peak with 45 receivers, commits had a p50 of 44 and 46 for 47 and 49, and a p99 of 67 and 68 for 64 and 66, at 1.35 CPUs a core for 1.02. A third pair was spoilt by the host |
| **The number of receivers, or the median sync** (c405bf0) | Chosen. Every round at peak ends a block, which each receiver pays for, so the fleet's size is what a round costs. The address book gives it up to 128, with no new message |

Fixed waits with 100 receivers and the old gossip, one run each. Five more runs were lost to the host.

| batch, round, client | commit p50 / p99 with all cores | delivery p99 | CPUs per core |
| --- | --- | --- | --- |
| As before | 62 / 99 | 147 | 0.81 |
| 3, 4, 2 ms | 71 / 124 | 307 | 0.87 |
| 2, 3, 1 ms | 60 / 98 | 225 | 0.93 |
| The same; a vote that comes too late to count goes with the next beat | 63 / 115 | 232 | 0.92 |
| 1, 2, 1 ms | 64 / 111 | 243 | 0.99 |

With 100 receivers the machine is full, and waits for a processor add 15 to 20 ms to a commit. No shorter wait wins that back. Holding
back late votes saved a tenth of the messages in the simulator and nothing that could be measured; it was a scratch build.

Not built: closing batches in step with the leader's rounds. They would need a margin for the jitter, 1 to 2 ms, which is what the
wait for a batch costs now.

## All together

Without and with the changes of this entry and the next, on the new gossip; three runs each, in turn.

| | without | with |
| --- | --- | --- |
| Peers, three regions, quiet p50 | 51.3, 51.3, 50.7 | 45.2, 44.8, 46.1; etcd 45.0, 42.8 |
| The same, p99 | 62.5, 63.0, 61.9 | 55.6, 54.0, 57.5; etcd 69.8, 55.4 |
| The same, p99 through a crash | 112, 112, 120 | 81, 77, 73 |
| Most commands a second, thousands | 219, 195, 202 | 195, 204, 211 |
| The same with 16,384 in flight | 219, 195, 182 | 165, 204, 146 |
| The short storm with 100 receivers, delivery p99 after the cut | 222, 128, 118 | 146, 120, 118 |
| Its CPUs per core; receivers' CPU-s/GB | 0.81, 0.78, 0.82; 4.0, 4.2, 4.1 | 0.80, 0.84, 0.87; 4.1, 4.2, 4.2 |
| Its cores' memory, MiB | 450, 452, 465 | 446, 470, 444 |
| quiet-night.yaml (12 receivers) for 8 s, p99 | 90, 82, 84 | 75, 66, 70 |
| Its CPUs per core; receivers' CPU-s/GB | 0.67, 0.66, 0.66; 10, 9, 10 | 0.80, 0.95, 0.96; 20, 26, 26 |
| fleet-night.yaml (993) for 8 s with no fault, p99; a third pair was spoilt by the host | 1,802, 1,319 | 1,786, 3,572, both with a violation |
| Its receivers' CPU-s/GB | 7.0, 6.4 | 7.3, 7.0 |
| peak.yaml for 32 s, p99 | | 213, 172; 13,107 when the host took an eighth |

A small fleet pays for its shorter waits with a tenth of a processor on each receiver, where it paid a twenty-fifth.

The 993 fill the machine either way, and commits take 200 to 700 ms. The old rule then made a block wait 80 ms, and the new one held it to 20.
That back-off was put back after these runs, and **has not been timed**.

**Missed:** the p50 is level with etcd's, not below it, and the p99s of storm.yaml and peak.yaml are far from 95 and 75. With three
receivers at the night rate the short storm's p99 is 83, so what is left is the full machine and dissemination, not these waits.
One more cause is in agreement: for 3 to 6 s after the leader's pause a link has a price, the west shares one copy, and each second's
p99 of commits is 120 to 160. The fall with 16,384 in flight may be real; it was not traced.
