# A store knows its writers

An independent test of the operator's tools, by a model, found that a clone of an archive's volume passed for the original
(L22, entry [2205](2205-a-clone-of-an-archives-volume.md)).

**Cause.** The mark of a place was made only of what a clone copies.

**Fix.** A store also has a mark for the host and for the credentials of each writer. A folder's host is the machine id with the
host's name, and a bucket's is its endpoint. A registered archive refuses a writer that lacks either mark. With `--register` that is
a move, so the store gets a new id, and any other copy stops counting. `trim` answers only on a host that has a mark.

These marks outlast a move. If only the last writer counted, two that share a store would take it from each other at every run.
A system without a machine id has no host, since a container's name changes with each start.

**What stays open.** A clone with the same credentials and host sends the same bytes as the original, so no rule can refuse
only one of them. Test, expected to fail: `TestACloneOfAWritersWholeMachineReleasesNoCommands`. Nor is a clone noticed between
two machines that have both registered the archive.

**Cost.** A writer with new credentials, a new endpoint or a renamed machine needs `--register` once.

**Tests.** `TestACloneOfAnArchivesVolumeReleasesNoCommands`, `TestNoTrimBesideACloneAnswersForTheOriginal`,
`TestTwoOperatorsShareAnArchiveOnceEachHasRegisteredIt`.
