# The lab's checker counted its workers twice

**Found by** CI: the lab's tests ended with an index out of range in `checkNodes`.

**Cause.** The checker read `GOMAXPROCS` once to make its workers' timers, and again to start the workers. A run sets it for its load, and the tests make several runs in one process.

**Fix.** It reads the number once. No test stages this: the window is a few instructions wide, and no hook lies in it.
