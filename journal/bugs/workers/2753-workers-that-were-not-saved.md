# Workers that a data folder did not recall

**Found by** an independent test of the clients, by a model. Each time, `await` said yes without a worker after its receiver's restart.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A subscription was named `cluster` | Its line passed for the one with the cluster's id, so the whole file was ignored | That id must end the file | `TestNoNamePassesForALabelOfItsFile` |
| The disk was full for a moment | A failed write was only logged | Every file of a receiver is tried again each second, and at its end | `TestWorkersAreSavedOnceTheDiskHasRoom` |
