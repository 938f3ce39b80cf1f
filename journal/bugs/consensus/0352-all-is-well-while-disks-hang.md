# "All is well" while nothing commits (K123)

**Found by** five independent testers: of agreement, disks, heavy load, access and the operator's tools.

**How it showed.** With most disks hung, status said "7 of 7 cores voting" and "All is well", and every `/readyz` was 200. When the cores lost each other no alert paged. With one address
twice in `--cores`, a dead core went unnoticed.

**Cause.** A core minded its disk only at 256 MiB unsynced, which a cluster that commits nothing never reaches. A leader stayed one, in status, until it heard of a higher ballot.
The survey looked for more cores only if it had fewer addresses than cores, and the report did not miss a core that nobody had asked.

**Fix.** `internal/core/stalls.go` follows three kinds of work: the writer's records, the leader's slots, and the core's own batches. One that has stood still for 2 s, on the clock that
stops while the process is paused, is what the core waits for, in status, `/readyz` and the metrics alike. A core whose disk hangs does not count as voting. The verdict sends no client away, since that would
stop a cluster whose disks are all merely slow. A core that has had no majority for 2 s names no leader, so `TidewaterHasNoLeader` pages. The survey counts distinct addresses, and a core that another lists and
nobody asked is a problem.

The script for the repeated address also wants `trim` to fail while a core is down. A trim is now decided in the log and reaches that core later, so its success is true.

**Test.** `TestEveryCoreOwnsUpWhenHungDisksStopTheCommits`, `TestALeaderThatHasLostTheOthersNoLongerClaimsToLead`, `TestASlipInTheListOfCoresHidesNoDeadCore`. `TestDisksThatAreAllSlowStillCommit` guards the other side.
