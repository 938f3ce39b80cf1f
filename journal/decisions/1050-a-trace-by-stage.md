# A trace by stage

**The problem.** A p99 does not say what to fix. The first budget of the wait came from throwaway patches, and was stale after the next change.
[The lab](../../docs/lab.md#where-the-time-went) now makes one in every run.

| option | why not |
| --- | --- |
| Stamps that travel with a command | They change the wire and the signed bytes, and a command does not know which vote or which piece it waited for |
| A histogram for each stage on each node | Quantiles of stages do not add up, and do not say what the slow *pairs* waited for |
| Hooks inside the machines | They have no clock, and each change of theirs would have to carry the hooks along |
| **Events at the drivers, joined by the checker** | Chosen. A core reads them from what enters and leaves its machine, so `paxos` and `gossip` know nothing of it |

The checker follows each sampled pair backwards along what came last. The stages' ends are forced into order, so their sum is the wait.
In six storms of 16 s, the sum near the p50 was within 1% of the true p50, and near the p99 within 2%.

## What it shows

100 receivers at peak on 32 threads, in ms near the p50 and the p99. The storm has all three faults within 16 s, so its p99 is that of the faults. The host withheld 2 and 7% of the time.

| stage | no fault | storm |
| --- | --- | --- |
| From the client to the leader | 24 / 35 | 26 / 29 |
| Waiting for a proposal | 3.1 / 3.9 | 3.5 / **55** |
| The proposal and the votes | 33 / 52 | 37 / 63 |
| The block's end, and signing | 1.5 / 4.8 | 1.9 / 6.8 |
| Held back by senders | 0.0 / 1.3 | 0.1 / 10 |
| In queues and on lines | 13 / 25 | 18 / **94** |
| Links and checks | 2.9 / 3.2 | 3.4 / 4.8 |
| An earlier block | 3.9 / 9.4 | 5.9 / **45** |
| All | 82 / 135 | 96 / 309 |

**A wrong guess** was that the earlier budget's "waiting at senders" meant windows. They are a tenth of it. And with no fault at all the p99 is above the target
for the storm, on a machine where work waits for a processor 60% of the time.

**Its limit.** It cannot tell a wait for a processor from a wait for a line.
