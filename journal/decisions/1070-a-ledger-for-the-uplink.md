# A ledger for the uplink

**The problem.** Of 700 wide draws with zones, 105 were late. In the worst, fillers were half of all bytes: a train that read low called for the next at once, and trains read low because of other trains.
Pieces were timed against a model that drained at the estimated rate, so an error fed itself. One core of 3.6 MB/s talked itself down to 0.9, and shed all its children.

## How options were weighed

All figures are simulated. One run of a draw says little, so each was run twice: with a random half of some twenty switches, and with the other half. A regression then gives what each switch gains by itself,
averaged over the rest. The draws were those that had been late or nearly so. A figure is the change in the worst wait, capped at 3 s, with a standard error of about 3 points. For a herd of 150 receivers in 7 s it is the p99's.
Of so many switches a few always look good by chance, and most of those failed a second trial.

## Two designs

| | hard draws | herd |
| --- | --- | --- |
| **A ledger,** against the former estimate. The line has carried all that it was handed since any moment, and the moment when it was last idle gives the highest rate. That needs no model, and serves pieces and trains alike. Each train that brings no news doubles the wait | −15% | |
| Standing queues, against the ledger. Trains go only at a start. When most children meet a standing queue the capacity is what is carried, and then it creeps back | +2% | **+61%** |
| The ledger, but heeding pieces only behind a standing queue | +1% | +55% |

The loser is the commit "Give talk a budget, and judge an uplink by standing queues". A line that has narrowed and is not yet full has no standing queue. It goes on offering room, draws the children that others shed, and only then learns.

| part of the winner | hard draws |
| --- | --- |
| Pieces that a train has proved wrong are not heard for 2 s | −9%; 8 s gains no more |
| No benefit of the doubt under noise | −7%. It was [made for real, busy hosts](0144-uplinks-and-windows.md); the floor of 1.3 times the load must now serve them. A real herd.yaml on a machine 88% busy had no late pair |
| A remembered capacity, and no train for a second | −13%, −14%. The simulator gave each receiver the truth, so that is the most it can gain |
| A remembered capacity, with trains from the start | +1% |

So the rush of a start is the worst time to measure. The draws are all first starts, and their counts owe nothing to the memory.

**No gain:** the best train in place of the second best, more or other neighbors for a train, a larger first train, and a cut on one child's word. Taking the noise off a train's time lost 8%, and ignoring slow trains at a start 19%.

## Three causes found on the way

| fault | before | after |
| --- | --- | --- |
| A child took its own stall for a queue, and its parent's window shrank. Four receivers that stop for 300 ms of 400, on 60 seeds | 9 late, worst 3.3 s | none, 0.85 s |
| A backlog on one CUBIC connection brought the stream's rate of seconds ago, so its lane seemed to gain. 60 seeds | 2 late, 5 over 0.9 s | 1 and 3, which proves little |
| Windows keep the queue of a full uplink short, so it claimed 1.3 times what it carried. Ordeal 11; a like rule had gained 5% on the hard draws | 2.7 s | 1.1 s |

Several tests hold one seed of a case that is late on others, and any change draws them anew. Wide draw 182 waited 2,183 ms on its own seed before that last mend, and 1,332 after, by luck:
25 of 120 seeds are late, for 22 before this work. The crowd behind a thin link was late on 4 or 5 of 24, before and during it.

## The herd

Trees deepen for want of room. A share is measured against the neighbors' word, and those with few children are the last to learn that they have narrowed. So all who relay seem weak, and their limits follow their shares down.
With a limit of 2.25 shares, a share that fell more slowly gained 19%. With the limit at 4 shares it gained nothing, and was left out.

What remains is a dozen relays that feed 7 or 8 lanes where 6.3 fit. Within 300 ms they believe in 1.1 to 1.4 times the truth, since part of the delay is put down to the children, and they keep those for a second or two.
Putting less down to the children cost the hard draws 5%. Cores that feed a third more gain 12%, but then send over 3.5 copies at night.
