# What looks and marks cannot do

Independent tests of the archive's fixes, by a model, found these. Each stays open, with a test that is expected to fail.

**`trim` refuses a shared folder that another machine writes.** It sees the same bytes there as at a clone, and a look at a clone would let the cores delete what the original
has lost (`TestNoTrimBesideACloneAnswersForTheOriginal`). A refusal loses nothing, so [2651](2651-a-store-knows-its-writers.md) stays, and the error now says what to run.
Test: `TestATrimLooksAtAFolderThatAnotherMachineWrites`.

**Two archives with only single runs stop the retention,** if neither writer can read the other's store. The cores see the same motions as in the loss of
[2650](2650-looks-must-be-of-one-time.md). That entry narrowed a test to fit. Its former case is back, as
`TestARetentionGoesOnThoughTwoWritersRunApartAndReadOnlyTheirOwnStores`.

**A clone passes on any machine that has registered the archive.** The known issue spoke only of a clone of a whole machine. A store cannot tell which of its writers reach it,
and which a clone of it. Test: `TestACloneBetweenTwoMachinesOfOneArchiveReleasesNoCommands`.
