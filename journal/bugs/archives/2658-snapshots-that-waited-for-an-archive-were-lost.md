# Snapshots that waited for an archive were lost

An independent test of the operator's tools, by a model, refilled the cores one at a time while no writer ran. The replaced snapshots that the archive
lacked were then gone. So were those of an application that was retired.

**Cause.** A core only kept the ones that it had, and only a publication put one on that list.

**Fix.** A snapshot goes on the list however it leaves its line. A core fetches those that it lacks and has room for, and warns meanwhile, so
`status --check` holds up the next refill. It does not wait for them to vote or to serve, since they can be made again.

**Cost.** A retired or withdrawn snapshot stays on the cores until every registered archive has it.

**Tests.** `TestReplacedSnapshotsOutlastARefillOfEveryCore`, `TestARegisteredArchiveGetsSnapshotsThatAreTakenAwayWhileNoWriterRuns`.
