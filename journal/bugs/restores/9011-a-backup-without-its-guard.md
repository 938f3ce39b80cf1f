# A stopped core's backup lost its guard with its credentials

**Found** by a tester. With `node.pem` missing, or of the wrong mode, `backup --config` of a stopped core exited 0 with 10 of 40 commands, while the others served. The same fault had stopped the core.

**Cause.** Credentials are optional, so every error of loading them was dropped.

**Fix.** Credentials that are named must load. The error says how to copy the folder all the same.

**Test.** `TestBackupThatLacksAcknowledgedCommandsFails`.
