# Deleted files that went unnoticed

**Found by** an independent tester of the fixes. In each case the status was clean, and the data was lost once the other cores were harmed alike or removed.

| how it showed | cause |
| --- | --- |
| A running core's snapshot was deleted, and never fetched again | The shelf answered from memory |
| The mending of a deleted segment stopped at an earlier patch | A repair went on only while the very next block was damaged, and nothing remembered the rest |
| A segment was deleted while the core was stopped | A start took its list of segments from the folder |

**Fix.** The blocks of any file that is gone or short count as missing until each is found again or trimmed (`internal/store/missing.go`). The core keeps drawing one of them for repair, so neither a patch nor a block
that no core has ends the mending. A start finds them from the segments' openings, which have always said where the segment before ended. So a restart in the middle of a mending goes on with it, and nothing new is stored.
The same watch checks the size of each snapshot, and the status warns until a damaged one is back.
A core counts for a removal again only when the others have said that they lack every missing block, and not just those drawn so far (`TestALostBlockEndsNoHopeForTheRestOfItsFile`).

The pause between two listings was a hundred times the wall time of one, which on a busy machine left a small log unchecked for 10 s. It now goes by the number of files.

**Cost.** A start reads 64 bytes of each segment, and all of any segment that a gap follows.

**Not covered.** Nothing records the patch of a flipped bit. If that is deleted while the core is stopped, the block is as it was before its repair, and the scrub finds it again.

**Wrong guess.** The first version read a short file's opening as zeros, which passed for a good one. The random test found that.

**Tests.** `TestEveryBlockOfAHarmedFileIsMissedUntilItIsBack`, `TestAMissingBlockThatNoCoreHasHoldsUpNoOther`, `TestMendingGoesOnPastAnEarlierPatch`, `TestACoreThatStartsWithoutASegmentSaysSoAtOnce` and `TestASnapshotDeletedUnderARunningCoreComesBack`.
