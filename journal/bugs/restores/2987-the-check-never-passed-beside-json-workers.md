# `finalize --check` never passed beside workers without an `instance`

**Found** by an independent test of entry [3040](../archives/3040-the-check-missed-old-programs.md), by a model. Two workers read one name in JSON. The check said that one was missing, also after the `retire` that it advised.

**Cause.** Workers that cannot be told apart are always `short`, and the check took that for a missing worker, who might be old.

**Fix.** It doubts a short name only if a worker there decodes blocks itself. That is undone for all other names. The case of that entry, an old Go worker beside a new one, is still named.

**Test.** `TestWorkersWithoutAnInstanceNeedNothingForTheNextFormat`.

## What stays

The cluster keeps no format of a program that another has displaced. It would have to be stored with the name or the archive, and something would have to clear it. That was not tried.

- A stopped Go worker of v0.4.0 is missed if all others of its name read in JSON. `TestAMissingWorkerMayNotReadTheNextFormat` had that case, which is now
  `TestAWorkerInJSONHidesNoStoppedOldWorkerFromTheCheck`, expected to fail.
- A stopped old writer is missed once a new one has reported. The manual gave that as a limit, but it is a wrong yes. Expected to fail: `TestANewWritersReportHidesNoStoppedOldWriterFromTheCheck`.
- A name with a Go worker, and several others without an `instance`, is still doubted. `finalize` then asks.
