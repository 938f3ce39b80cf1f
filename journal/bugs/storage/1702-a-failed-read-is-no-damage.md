# A failed read is no damage, and a lost end is no end

An independent test of the archive, by a model, found these (W27, L24, H27, O21, O22). Another confirmed the key file. `restore --yes` then dropped
sound data, or a part passed for the whole. loss.go now tells the cases apart, where the bytes are read.

| how it showed | cause | now | test |
| --- | --- | --- | --- |
| A cut download was damage | Its error was that of a short object | Only an object's true end is an end | `TestAReadThatFailsProvesNothing` |
| So were a gateway's 404, and a missing key file | The library makes up `NoSuchKey`, and the file's error was passed on | Only S3's own answer counts | `TestOnlyTheWordOfS3MakesAnObjectMissingOrShort` |
| So was what the retention took during a read | Only `verify` looked at the start again | Every loss is confirmed against the start | `TestWhatTheRetentionTakesDuringAReadIsExpired`, `TestAStoreThatIsUnmountedDuringAReadHasLostNothing` |
| A writer that lagged advised `--accept-gaps` | It took its own place for the archive's | It looks at the store first | `TestAWriterThatWasOvertakenReportsNoLoss` |
| Half an archive was exported and restored | Only `verify` missed the end | `History.Doubt` follows the last block | `TestADoubtfulEndReachesEveryReaderThatGetsThere` |
| A download with no length was a panic | The length sized a slice | It is read to its end, if chunks mark that | `TestADownloadNeedsNoLength` |
| A damaged snapshot hid its good copy | The first that opened was taken | It is checked first, if there is another | `TestADamagedSnapshotDoesNotHideItsGoodCopy` |
| A folder's marker, and `AWS_PROFILE` alone, were refused | Neither was foreseen | Both work | `TestTheMarkerOfAFolderIsNotInThatFolder`, `TestAProfileAloneIsLookedUpInTheUsualFile` |

**Cost.** A snapshot with several copies is downloaded twice. A reader of an archive without its end fails after the last
command, until a writer has run.
