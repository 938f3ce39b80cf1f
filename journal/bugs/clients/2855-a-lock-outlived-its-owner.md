# A lock outlived its owner

**Found by** a test of `replica`, which failed once on a busy machine: its data folder was "in use by another process".

**Cause,** by reading. A folder's lock ended only with the last copy of its descriptor, and a child process has one from its fork to its exec. So a
program that starts children could fail to reopen a folder that it had just closed. That test starts no child, but a process that reads `/proc` holds such a copy for a moment too. The failure did not
repeat, so its cause is not proven.

**Fix.** The lock is released before it is closed. Test: `TestALockEndsThoughAChildSharesItsDescriptor`.
