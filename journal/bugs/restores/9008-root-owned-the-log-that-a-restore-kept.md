# Root owned the log that a restore kept

**Found** by a tester (N50). The recipe made `before-restore.*` as root, with mode 0700, so the restore that takes it back could not read it. By then it had moved the live log away too.

**Fix.** The nodes' user makes the folder. A `chown` over the pattern was rejected, since root would follow a link that this user has put there.

**Test.** `TestTheNodesUserOwnsTheLogThatARestoreKeeps`.
