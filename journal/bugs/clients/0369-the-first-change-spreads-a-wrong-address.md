# The first change of cores spreads a wrong address

**Found by** an independent tester of the operator's tools, in code that was never released.

**How it showed.** One core's configuration had a stale address for another, and commits went on through the third. `cores remove` was taken by that core. Then nothing committed, no configuration
could mend it, and `cores move` needs a majority.

**Cause.** The first change writes the configured addresses of whichever core takes it into the log.

**Fix.** `tidewater cores` first asks every running core for its list, and refuses while they differ. Checking that the proposing core reaches the others would have missed an address that is right only on its own
machine, such as its own `localhost`.

**Cost.** Before the first change, all running cores must answer the admin's machine, and be configured alike.

**Test.** `TestTheFirstChangeSpreadsNoWrongAddress`.
