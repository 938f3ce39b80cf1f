# A seed for the network in memory

**Problem.** The delays of tests in virtual time were drawn afresh in each run, and CI runs most of those tests three times. A test that fails for one order in a hundred then refuses a commit that did not cause it,
and leaves nothing to replay.

| option | outcome |
|---|---|
| A fresh seed, printed on failure | It can be replayed, but two runs of one commit still differ by it |
| A seed from the commit's hash | The second reader proposed it. A commit that only adds a line to the journal could then fail where its parent passed, and the last commit is always such a one |
| **Seed 0, and one more at each repeat** | CI's delays are those that the author tried |

**The cost.** The second reader judged this **not as strict**, and is right: CI no longer explores other delays. Exploring is now a run of its own, whose finds are bugs to fix before they can refuse other work:

```sh
TIDEWATER_SEED=1000 go test -count 20 ./internal/server/core
```

A seed does not make a run exact. Goroutines still run in no fixed order, connections get their streams in the order of their dials, and the nodes draw numbers of their own.
Each direction of a connection has its own stream (`TestTheSeedAloneDecidesAConnectionsDelays`).
