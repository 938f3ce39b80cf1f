# Writers that did not move on

An independent test of the archive, by a model, found both (H27).

**A writer stayed at a core whose disk hung.** That core's log stood still, and it went on sending heartbeats. It now
sends the writer away once a write has waited for 2 s. With a frozen file system, the archive had a command 5 s after its
commit, where it had lacked it after 70 s. Test: `TestAnArchivesWriterLeavesACoreWhoseDiskHangs`.

**A single run ignored `--timeout`** while deletes were denied. Each try proves the log current with a new block, and
storing that counted as progress. Now only blocks up to the first try's end count, and each run that is mended counts
once. Test: `TestAWritersOwnBlocksDoNotRenewItsPatience`.

Neither costs anything.
