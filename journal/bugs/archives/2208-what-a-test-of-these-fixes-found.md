# What a test of the archive's fixes found

An independent test of the fixes in entries 2200 to 2204, by a model, found these.

**A refused writer passed for the archive's own.** At a bare mount point it has the cores keep all, and that report named its own
format. So `finalize --check` took the true writer for upgraded, and the unmarked original for a copy. This came of
[2200](../../decisions/2200-a-report-is-no-licence-to-delete.md). Such a report now repeats the format on record.
Test: `TestARefusedWriterDoesNotPassForThatOfTheRegisteredArchive`.

**A writer at a refilled core never heard of replaced snapshots,** since a core listed only those whose bytes it had. It now lists
all, and the writer tries every core. If none has one, it logs that and tries again after a minute, which is the cost.
Test: `TestAWriterFindsReplacedSnapshotsThatItsOwnCoreLacks`.

**A trim failed beside a healthy follower whose store took 0.7 s a request.** A look outlasted the call, and each new call asked anew.
Now a call that is repeated within a second waits for the same question, and the command repeats for 30 s. That is also how long
a refusal now takes without a writer. A store that hangs for the command itself still delays a trim by a minute.
Test: `TestATrimWaitsForAWriterWhoseStoreIsSlow`.

**After `revoke --keep-latest`, a sound archive was said to be signed after a revocation.** I had foreseen that, and wrongly thought
that the next run of a writer would always end it: none adds to an undone history. Such a revocation now proves nothing about an
archive ([2204](../credentials/2204-what-a-revoked-core-may-sign.md)), which widens the known issue.
Test: `TestAnArchiveThatEndsDuringAChangeOfKeysPasses`.

**With two archives, the first one's look may be old when the second answers.** If the first store is put back meanwhile, it lacks
commands for good. This stays open (`TestNoOldLookAtOneOfTwoArchivesLicensesADeletion`). Without the second archive the cores would have deleted those commands at that look, so the first is
no worse off than alone, and the second has them. Looks that lapse would only narrow a window that no design closes. And they
would fill the disks of every cluster whose two writers run at different hours.
