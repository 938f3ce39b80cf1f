# A founder that missed the first change of cores never started again

**Found by** an independent tester of the fix in [entry 547](0547-an-emptied-founder-exited.md).

**How it showed.** A founder was down while a core was added, and its configuration got the new list. It then exited at every start with "got 6 addresses of cores". An emptied founder did the same if another empty core answered it first.

**Cause.** Only a core with a lost disk asked the others for its address. And an empty core answered with the founders' list, which passed for proof that it had never changed.

**Fix.** Every founder that neither its log nor its configuration places asks, unless it was only just formatted or restored. A core with an empty log that has been told no list gives no answer.

**Cost.** Such a core with a wrong number of addresses waits with a warning until another runs, where it used to exit.

**Tests.** `TestAFounderThatMissedTheFirstChangeAsksForItsAddress`, `TestAnEmptiedFounderTakesNoEmptyCoresWordThatTheListIsUnchanged`.
