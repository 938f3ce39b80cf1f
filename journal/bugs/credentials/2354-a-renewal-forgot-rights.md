# A renewal forgot the rights of a file that was taken out

**Found by** an independent test of entry [2023](2023-narrowed-rights-stayed.md), by a model. A client's file had been moved to its holder. A plain `issue --renew` then gave it every key, and took its right to publish in silence.

**Cause.** What to keep was read from the file alone.

**Fix.** Without the file, it comes from `issued.json`. That now has a node's hosts and zone too, which were lost in the same way. It takes rights only once their file exists,
so an issue that fails changes none. An issue without `--renew` that drops the right to publish revokes the earlier file, as any narrowing does.
For a file of v0.4.0 that has left the folder there is no record, and the command says so.

**Tests.** `TestARenewalKeepsTheRightsOfAFileThatWasTakenOut`, `TestARenewalKeepsTheHostsAndTheZoneOfAFileThatWasTakenOut`.

v0.4.0 does not keep that record, so after a rollback it may be old, and nothing can show that. A renewal that goes by it says so.
