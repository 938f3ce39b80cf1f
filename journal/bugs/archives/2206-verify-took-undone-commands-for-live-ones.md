# `verify --cores` took undone commands for live ones

An independent test of the operator's tools, by a model, restored a cluster, archived ten new commands, and put the store back to
before the restore. `verify --cores` passed, since the undone history was the longer one.

**Cause.** It compared only indexes, and neither the epoch nor the branch.

**Fix.** It makes the same look as a trim does ([2200](../../decisions/2200-a-report-is-no-licence-to-delete.md)), which goes by the cores'
epoch and branch. Earlier epochs count only for what the restore has kept.

**Cost.** It lists the runs once more.

**Test.** `TestTheCoresTellThatAnArchiveWasPutBackToBeforeARestore`.
