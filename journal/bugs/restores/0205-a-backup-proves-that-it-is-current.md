# A backup proves that it is current (K2)

**Found by** a reading of the code, and shown by an independent tester of the operator's tools: the backup of a core whose disk hung had 1 of 1,001 acknowledged commands, and exited 0.

**Cause.** The only guard was a sleep of 2 s.

**Fix.** `backup` asks the running core, which has the cores order a barrier, stores it, and names its last block. The copy must reach that, or `backup` fails. It asks by locking a file in the data folder, since it may have no credentials, a socket there would break `cp`, and a write would hang with the disk. For a stopped core it asks the other cores, if its configuration names them, and fails if one serves more. Otherwise it copies what there is, as a disaster needs, and the backup records that it has no proof.

**Cost.** The backup of a running core takes a majority. Without one, the operator stops the core first. Each backup adds two empty blocks, and a core tries a lock four times a second.

**Tests.** `TestCoreWhoseDiskHangsDoesNotProveItsLogCurrent` and `TestBackupThatLacksAcknowledgedCommandsFails`.
