# `finalize --check` doubts workers without an `instance` beside one in Go

**Found** as what entry [2987](2987-the-check-never-passed-beside-json-workers.md) left. A name has a new worker in Go, and two in JSON without an `instance`. All run, and the check says that one is missing.

**Cause.** The status has one flag, `short`, for a worker that has gone and for workers that cannot be told apart.

**Not fixed.** To pass a name that has workers without an `instance` would miss a stopped old worker beside them, which is the wrong yes of entry [3040](../archives/3040-the-check-missed-old-programs.md).
To count those that look alike as several would let one that has dialed again stand in for the old one. A sure fix stores the oldest format with the name, until a `retire`. That changes the disk, and was not tried.

**Test,** expected to fail: `TestWorkersWithoutAnInstanceNeedNothingBesideANewWorkerInGo`.
