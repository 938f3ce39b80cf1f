# `finalize --check` missed an old writer and an old worker

**Found** by an independent test of upgrades, by a model. The check passed, `finalize` asked nothing, and the program of v0.4.0 then stopped as too old.

**A writer.** One of v0.4.0 followed an idle stream, and a new one ran once. The facts keep only the format of an archive's last report, and an idle follower makes no other.

A follower always has a call of `ReadRuns` open. That call now names the format that its caller reads, and none means 5. Each core's status has the oldest among its open calls, and the check names the core.
A call does not say which archive it is for, so that line is left out while a registered archive is named anyway.
To keep the oldest format of all reports in the facts was rejected: nothing would ever clear it, and in format 5 a report must be applied as v0.4.0 does.
An old writer that is not connected, and did not report last, is still unknown, as an unnamed reader is. The manual says so.
**Test:** `TestANewWritersReportHidesNoOldWriterFromTheCheck`.

**A worker.** A name had an old worker and a new one, and the old one stopped first. A node keeps the format with each reader, and drops an ended one while the name is in use.
The node does know that the name is short of a worker, so the check now says that it may not read the format, until all workers run or the name is retired.
**Test:** `TestAMissingWorkerMayNotReadTheNextFormat`.

**Cost:** one new field in a request and one in the status, which v0.4.0 ignores. The check also objects to a missing worker that was new, and to an old writer of an unregistered archive.
