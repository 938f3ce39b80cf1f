# A shortage of processor time must not feed itself

**Problem.** On 993 real receivers, all that were late were on machines that stall. Three loops showed in the lab.
A stalled relay left its line idle: `stalling-hosts.yaml` was 7 s late. Nodes took a wait for a processor for a thin line: with 47% of
the time withheld, cores rated their uplinks at 0.11 to 0.75 of the truth, and in one run the fleet lost ground for 6 s after the
shortage had ended. And nodes that were behind moved and pulled, which costs more time.

**Invariant.** A timing counts against a line only for what is left of it after the waits of the hosts at its two ends.

## The signal

It is the lateness of a timer, as before, with four changes.

- Cores measure it too.
- The intervals are random. A fixed 250 ms fell in step with stalls: a host stopped for 34 ms in 160 was never found stalled.
- The goroutine yields once before it reads the clock. Go runs what a timer wakes first, which hid the backlog. On a starved core
  the timer was 5 to 9 ms late, and the yield made that 18 to 29. A trial had read the kernel's run queue instead. That needs Linux,
  misses stops and stolen time, and made the median wait 3 to 9 ms longer where time was ample.
- Beside the median of the last five samples stands the mean of 32, without the longest. A median never sees a host that loses a fifth of its time.
  The mean counts only above 5 ms. Below that it only made blocks longer: on draw 5300021 the median worst wait of 16 seeds was
  3.7 s with it, 2.1 s without, and 1.6 s before all this.

The simulator's timers wait their turn in the same way. Its signal is weaker under a backlog, since its nodes take one frame in a turn.

## What each change gains

Simulated p99 in ms. "All" is `stalling-hosts.yaml`, and "some" the same with 30% stalling, on six to eight seeds. Each row has those above it.

| change | all | some |
| --- | --- | --- |
| Before | 6,357 to 7,471 | 163 to 3,473 |
| The signal | 6,291 to 8,978 | 272 to 5,308 |
| Sockets and the hand-over last through a stall | 795 to 3,146 | 172 to 2,130 |
| Windows last through a stall at each end | 272 to 3,539 | 169 to 2,146 |
| No pulls on a short host; the simulator's sockets go on while their node is stopped | 270 to 3,801; duplicates from 1.4% to 0.2% | 141 to 2,163 |
| At most two lanes on a link, if a stall's worth of more would not fit | 268 to 586 | 141 to 204 |
| Shares by steadiness | 248 to 590 | 132 to 194; duplicates from 3.4% to 0.6% |

Staying calm halved the moves of a simulated fleet that lacks a fifth of the time (33 to 16 a node and minute), and took its
duplicates from 1.7% to 0.7%.

Real runs of commit f472ffa2 against 8af4ba74, in turn. Each scenario had eight of 32 virtual processors, of which 0 to 11% were stolen.

| | before | after |
| --- | --- | --- |
| All stall: worst delivery, s | 14.1, 9.8, 8.8 | 3.0, 5.0, 2.6 |
| Some stall: p99, s | 19.5, 9.2, 7.5 | 3.1, 2.8, 3.1 |
| 47% withheld: p99, s | 30.5, 23.6, 17.0 | 10.6, 10.0, 7.7 |
| The same: worst delivery, s | 4.1, 7.9, 4.8 | 3.8, 2.1, 7.4 |
| The same: moves for each node and minute | 23, 28, 23 | 11, 10, 6 |
| `storm.yaml` for 30 s, on all 32: p99, ms | 163, 231, 140 | 391, 150, 129 |

The storm's figures follow the stolen time, which was highest in the runs with 231 and 391.

On another machine, which was busy with other work, with 47% withheld:

| | lowest estimate of a core, of its start | receivers under 0.8, of 33 | MB/s from 2 to 8 s after, of 41 |
| --- | --- | --- | --- |
| Before | 0.11, 0.14 | 18, 9 | 33, 56 |
| All but the excuse for waits | 0.48, 0.22 | 4, 2 | 60, 55 |
| All | 1.00, 1.00, 1.00 | 0, 0, 0 | 50, 62, 25 |

The last run had under a twentieth of the stream during the shortage, and no processor was free after it. Duplicates were 3 to 11%, and moves 10 to 13
a second, against 4 to 5% and 18 to 19 before. With 30% stalling, that machine gave a p99 of 946 and 274 ms, and 492 and 348 without shares by
steadiness. So no real run has shown that this rule gains.

On 118 drawn fleets with busy hosts, on two seeds each, an earlier state of all this moved the worst wait by +2% ± 3, with 31 late for 30, and a tenth more moves.

## The miss

Real `stalling-hosts.yaml` is still late. A receiver there has 0.14 of a processor. The mean one used 2.8 to 3.0 CPU-s/GB, which is 0.12 at
this rate, so one that relays more than its share has too little. With only some stalling, blocks stay small, and the mean was 3.4 to 3.6, which is 0.14.
I infer from this that the limit is now the processor. Cheaper pieces, or shares by the time that is left, are the next steps.

On processors that other work filled to 91% or more, five runs were late by 6.6, 6.1, 8.1, 4.1 and 10.7 s. One without the deeper sockets had 8.1, and one without
the larger windows 6.3, so that machine could not tell the changes apart. The later commits were not timed on a quiet one.

The simulator's new samples redraw its runs. A receiver on half the line that it needs then got 86% of that, where 90% is asked, on 1 seed of 30, for none before.
That is so with every sample forced to 0, too.

## What failed

- **No move at all while all are short** made 5 moves for 33, but held stalling fleets in bad trees: 2 seeds of 8 were 3.3 s late.
- **A longer wait before pulls,** in place of none, made 3 seeds of 8 late. That was before the limit of two lanes, and may have been chance.
- **No pulls on any host that is short now and then** made the worst wait after a crash longer on hosts that stall together: up to 2.9 s for 1.7.
- **A larger margin for moves** saved none. Under a shortage few moves are for a price.
- **Smoothing only the node's own steadiness** tripled the moves where all stall. The ratio to the neighbors is smoothed instead.
- **Ignoring all timings on a short host** would hide a line that really narrows, for as long as the host is busy. So waits are subtracted.
- **Sparing a core's limit on its lanes while its children are short** overloaded thin cores: draw 701205 went from 3 s late to 4 to 8. Only its own shortage counts.
- **Adding the age of unread frames to the simulator's signal** made nothing clearer, and was dropped.
- I took the seeds that stayed late for a lack of uplink. One child took all four lanes over one connection, whose buffers hold less than a stall of them.

## The lab

`slow_host` confines nodes to some processors. Busy loops would need root to outrank the nodes, and could not choose their victims.
`Feasible` took a stopped node's line for idle. It now lets the line go on with what four sockets hold, which redraws those wide seeds whose draw it refused for that.
