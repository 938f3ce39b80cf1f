# A slow backup began anew without end

**Found by** an independent tester of backups, by reading, and confirmed by the test. Where a retention deleted segments faster than they were copied, `backup` went on for as long as that lasted, said nothing, and filled its disk.

**Cause.** A copy that is overtaken goes on from the log's new beginning, and nothing bounded how often.

**Fix.** After eight such times it fails, and says why. A copy that is faster than the stream is overtaken only by chance, at its first segments.

**Test.** `TestABackupThatARetentionOutrunsEnds`.

**Cost.** A backup that would have ended once the load fell now fails, and must be run again.

**Rejected.** Opening all segments first, so that none can vanish. That would keep a core's retention from freeing its disk.
