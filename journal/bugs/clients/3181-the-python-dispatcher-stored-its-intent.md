# The Python dispatcher took its intent for a receipt

**Found by** an independent test of the clients, by a model. Two runs overlapped, and the one that was shut out was repeated after a trim.
It exited 0 although its order was never committed.

**Cause.** For orders that the cores no longer recall, it went by a file that each run wrote before it sent them. The run that was shut out wrote last.

**Invariant.** The file holds only committed orders. Then it is true whichever run wrote it last, and at worst too short.

**Fix.** A run stores the orders that it has checked, and each new one after its acknowledgment. A lock would also have served, but only for runs
in one folder, and a hung run would have kept out the next.

**Cost.** If a run dies between a commit and that write, and the cores forget the order before the next run, that one refuses, and says why.
The whole file is written for each order.

**Test.** `TestPythonDispatcherTakesNoFailedOrderForOneThatTheCoresHaveForgotten` fails without the fix.
On real processes the first script passed on both versions, since the cores still recalled the order after the trim. With 80 MB of other commands
between, a second order and a restart of the cores, it showed the bug before the fix and not after it, in one run each.
