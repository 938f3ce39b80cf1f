# Nothing goes on a failed read

**Found** by independent tests of disks, by models.

- Eight seconds of EIO at a start deleted intact checkpoints on every core, even a trimmed log's base.
- A core whose last segment was unreadable for good exited beside healthy peers. v0.4.0 had repaired itself.

**Cause.** `readCheckpoint` turned a fault into "damaged", and the start and the scrub removed what was damaged. And a start tried
to tell a bad sector from storage that is away by probing its own disk (entry 1802). No probe can: a file may be unreadable
for good, and the page cache may answer for storage that is away.

**Fix.** No file is removed or written over because a read has failed.

- A checkpoint that gave a fault stays. A start passes it over, and the log lists it again after its next one.
- A start that would give up votes or blocks over a fault asks the other cores. It goes on if a majority run with whole logs, or
  its witnesses vote, which is what its recovery needs anyway. Otherwise it changes nothing, says so, and loads again each
  second. Cores that wait do not answer, so storage that is away for most cores ruins none. The probe is deleted.
- What such a start cannot use is renamed to `.damaged`.
- The same mistake was in three more places, found by reading. The trim that each start repeats gave up the base if the blocks after
  it gave a fault. A file that was copied over itself got zeros if the fault began after the check. And the conversion of a folder
  of format 4 dropped the patches that it could not read.

**Weighed.** Asking only whether the others vote would hang a blackout, in which they wait for this core. So the status says
whether a log is whole. Running the core on a verdict that it has not stored would have let every goroutine meet a log that has
not begun.

**Tests.** `TestNoCheckpointGoesBecauseItCannotBeRead`, `TestAStartThatDoesWithoutUnreadFilesRemovesNone`,
`TestACoreWhoseLastSegmentIsUnreadableRepairsItself`, `TestMostCoresWaitForTheirStorageHoweverLongItIsAway`.

**Cost.** A core that waits has no status, only its log. A checkpoint that is unreadable for good stays, and the scrub reports it,
until a trim passes it. Cores of v0.4.0 do not tell whether they are whole, so they count only while they vote. An independent
test showed that one bad sector then stops a half-upgraded cluster after a blackout, until the others are upgraded. To presume them whole ended that, but another test then
had a passing fault cut the last copy of commands beside a damaged one. Their statuses are alike in both cases, so the wait stays (`TestNoCoreIsPresumedWhole`).
