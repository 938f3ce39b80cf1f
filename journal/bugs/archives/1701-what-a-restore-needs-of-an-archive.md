# What a restore needs of an archive

An independent test of the archive, by a model, found these (L23, W26, O20, H27). The retention and `verify` each had an idea of their own of what
a restore needs. Now `needsOf` says it for both: each snapshot that the facts name, and the commands after it unless the
cores had given those up.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| After a restore, no new depot started | The cut passed the newest snapshot | It spares the needs at the horizon and since | `TestTheRetentionKeepsTheCommandsAfterASnapshotUntilThatIsRetired` |
| A snapshot of seconds was deleted, and retired ones never | A snapshot's index stood for its age | A writer notes when it sees one in use. It goes once a later checkpoint lacks it | The same, and `TestTheRetentionKeepsAYoungSnapshotOfAnOldIndex` |
| While uploads failed, the last snapshot went | Its successors were named, and not stored | The last stored one stands in, or else the whole log | `TestTheRetentionKeepsTheLastSnapshotWhileLaterOnesCannotBeStored` |
| A full archive stayed full | Its own last block was the clock, and a failure skipped the retention | The cores' last block is, and the retention follows a failure | `TestAFullArchiveFreesItself` |
| A quiet stream outlived the retention | It had no checkpoint to cut at | The writer asks the cores for one, at most 32 times in the span | `TestAnArchivesRetentionHoldsInAQuietStream` |
| `verify` passed without `checkpoints/` or `snapshots/` | Receipts were lost with their objects | It replays the facts to the end, and demands their needs | `TestVerifyPassesOnlyAnArchiveThatCanBeRestored`, `TestASnapshotWithoutItsCommandsIsFound` |

The first fix for a full archive missed writers that could not even begin: in a restored epoch, or where the place had no
mark yet. `TestAnArchiveThatIsTooFullForAWriterToBeginFreesItself` shows both.

## Not chosen

- Judging a snapshot by checkpoints alone. After a withdrawal one may be published at any index, so only a replay of all
  that is kept could tell.
- The time in the receipt. That would be an object whose damage matters.
- Sightings in the epoch's folder. v0.4.0 would leave them there, and then call the folder a damaged epoch.

## Cost

An application that stops publishing now holds the archive's commands, as it does the cores'. A snapshot that v0.4.0
stored has no sighting, and stays for one more span of the retention. `verify` waits up to 10 s for a snapshot that the
last blocks name, and fails while a longer upload lasts, as a restore would.
