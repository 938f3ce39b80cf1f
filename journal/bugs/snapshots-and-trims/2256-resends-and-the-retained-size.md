# Resends and the retained size

**Found** by an independent test of the cores, by a model: see entry 1812. With `--retain-size 200MB`, 450 resends of 1 MB had all 21 MB of commands deleted.

**Cause.** The retention counted the files' bytes.

**Fix.** The writer tallies the bytes of batches that no block uses. That share of a segment, with its votes and frames, does not count. If it is 4 MiB or more,
an empty file keeps the number in its name. A start tallies the last segment again. Entry 1812 feared that resends would then fill the disks, so
a core whose disk is tight (entry 2255) counts the files as before.

**Weighed.** To answer a resend before it is stored would miss those of commands that are still under way, and would judge a session's turn outside
the log. A segment's opening has no room that v0.4.0 would skip. Reading every block's entry would cost a start millions of reads.

**Tests.** `TestResendsPushNoCommandPastTheRetention`, `TestCommandsAmongResendsCountForTheRetention`.

**Cost.** A few additions for each batch. After a flood of resends the log is larger than its retention, until newer commands have passed them.
