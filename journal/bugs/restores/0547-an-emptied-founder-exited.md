# An emptied founder exited if it started first after a blackout

**Found by** two independent testers of the cores. A core had been removed, also from the configurations. After a blackout, a founder with a new disk exited with "got 4 addresses of cores", and the others waited for it.

**Cause.** With an empty log and a list of another length than that of `init`, only another core can tell it its address. It asked once, for a second.

**Fix.** It asks until one answers, and logs why it waits. If the answer shows that the cores were never changed, it exits as before.

**Cost.** An empty core with a wrong number of addresses and no core in reach waits with a warning, where it used to exit. Its port is not open meanwhile.

**Test.** `TestAnEmptiedFounderWaitsToBeToldItsAddress`.
