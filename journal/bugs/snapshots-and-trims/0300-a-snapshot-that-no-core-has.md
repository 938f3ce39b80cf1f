# A snapshot that no core has

An independent tester of replicas noted as a lead that a snapshot with the same chunk damaged on every core left new replicas waiting with no error, though the log was whole.

The cores went on offering it. A core now stops once every core has answered that it lacks those bytes, so readers take the one before, or the log, or get a `TrimmedError`.
Publishing it again brings it back. While a core is down the readers still wait, since that one may have it. A fetch also reads the core's own damaged copy now, or two cores
with different chunks damaged could not mend each other.

Tests: `TestReadersFallBackFromASnapshotThatIsDamagedOnEveryCore`, `TestTwoCoresMendASnapshotFromWhatEachHasLeft`.
