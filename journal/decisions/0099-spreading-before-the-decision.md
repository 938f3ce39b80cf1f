# Spreading before the decision

**The idea.** A payload seemed to be known [some 30 ms before its decision](../measurements/0016-the-main-number.md), and receivers are about 20 ms behind the commit. So send
blocks down the trees early, and release each by a small signed notice. **It was built, lost on the main number, and was removed.** The
experiment is d0bc000, switched on by `EXPERIMENT_EARLY_BY`.

## What it can gain

The 30 ms are true only near the leader. Every core counts votes for itself, and the votes of the leader's region travel with the proposal.
So a far core has a majority as soon as its own region has synced. From a core's tentative cut to its decision, on a busy machine:

| the leader's region (central) | east | west |
| --- | --- | --- |
| 32 to 40 ms | 4 to 8 ms | 5 to 10 ms |

By the links alone, the regions learn of a decision 30, 15 and 20 ms after the proposal. Early blocks can at best bring the leader's region
level with the west, which is 10 ms off the tail. The price is one more message, wake-up and signature check for each block.

## What was built

- A core applies the current ballot's proposals to a copy of its sequencer, and signs the blocks that this cuts in a domain of their own.
- The notice is the decided block's own head and signature, with the hash in place of the body. So a relay turns a tentative piece into an
  ordinary one by swapping the seal, and late children and subscribers see nothing new.
- A notice follows each tentative piece down the link that it took. Readers get no block that still has such a piece.
- A notice with another hash drops that block and all later tentative ones, and the lanes subscribe again. A lane that changes its parent drops
  those that the old one never released.

*All* has every core spread early. *Near* has only those that are 8 ms ahead or more, by their own measurement.

## Measured

In turn, on a 32-thread machine that ran nothing else. Times are from submit to delivery, in ms.

| | | p50 | p99 | p99 in the second after a fault | receivers' CPU-s/GB |
| --- | --- | --- | --- | --- | --- |
| `storm.yaml`, 100 receivers, cut to 48 s | off | 85*, 74 | 184*, 129 | 230*, 190 | 4.02, 4.08 |
| | near | 86, 82 | 270, 238 | 395, 453 | 4.36, 4.33 |
| `peak.yaml`, 100 receivers, 12 s, an earlier commit | off | 85, 80 | 180, 175 | | 4.02, 4.10 |
| | near | 83, 82 | 163, 135 | | 4.27, 4.36 |
| | all | 114, 88 | 334, 200 | | 4.33, 4.42 |
| The same with 48 receivers, 10 s | off | 65* | 108* | | 4.25 |
| | near | 60* | 83* | | 4.61 |
| | all | 58* | 83* | | 5.03 |

\* The host took 1 to 2% of the processors. A third round of `peak.yaml`, in which it took up to 7%, is left out: off fell seconds behind, and the others had a p99 near 500.

With processors to spare it gains 5 to 7 ms at the median, of which about 3 came from quicker commits and are noise. In the leader's region
it gains 7 to 8 before that correction. With 100 receivers the extra 6 to 8% of processor time eats that. Under faults it loses outright, and switches rose
from 4 or 5 a node and minute to 17 and 28. The likely cause is that a void block costs each lane a new subscription. At night, with 27 receivers side by side on a busy
machine, it cost 12% (near) and 19% (all) more processor time.

## If it is tried again

- It is not safe in time: a relay that passes on pieces and withholds notices looks healthy to the loss timer. No simulator has checked it. The lab's checker
  passed it through two takeovers and killed relays, which proves little.
- Void blocks should be replaced in place by the parent, and not by subscribing again.
- The second signature check could go. A tentative block can carry the hash of a secret, which its core gives away once that very block is decided.
- Trees of 2,500 are deeper, but the gain is still bounded by the 10 ms above.

**The wrong guess** was the premise: it took the leader's wait for every core's.
