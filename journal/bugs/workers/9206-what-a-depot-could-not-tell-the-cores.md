# What a depot could not tell the cores

**Found** by a review, as three remainders.

**Keys.** The keys of a worker without an id were only in memory until the roster had them. The review named a restart of the receiver and its core between two changes of the roster.
But one restart of a depot that is cut off was enough: a successor of fewer keys then got the yes. The data folder now keeps them, in the roster's form.
Tests: `TestADataFolderRecallsTheKeysOfAWorkerWithoutAnID`, `TestAWorkerOfVeryManyKeysIsTheSameAfterARestart`.

**A worker that no core has heard of.** It reads at its own depot, which is silent. The cores have the same bytes as if that depot had no worker, or were a dead relay.
Plain `await` says no in both worlds. `--declared` asks for the yes in the second, and a retention must not wait for every dead relay. To hold the worker back until it is declared
would stop a depot that starts without its line. So this is a known issue again, with a mark: `TestAwaitMissesANewWorkerAtADepotThatNoCoreHears`. `expect` before the first start avoids it.

**Not tried.** Such a worker could report to a standby as a stray while it reads at home. That helps only one that has a standby, and each that ends in an outage would need a `retire`.

**A low disk.** A retention passes every worker once a core's disk is nearly full, since a dead depot would otherwise stop all commits. The worker gets a `TrimmedError`, and `await` still says no.
One page of the manual had left that out, and now points to it.
