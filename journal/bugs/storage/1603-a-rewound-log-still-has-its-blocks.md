# A rewound log still has its blocks

**Found by** reading (journal 940), and shown by an independent test of the cores' disks, by a model (W6). A reader got `LostError` for a command that a core had.

**Cause.** A start that meets a hole rewinds before it, and keeps the later blocks. Its status told only of the rewound place, so it seemed to lack them.

**Fix.** The status ends with `Disk.KeptTo`. No block up to there is called lost, and a refill or a removal waits for it. A leap does not, since two rewound cores would wait for each other.
A core of v0.4.0 sends no such field, and counts as before.

**Test.** `TestNoBlockIsLostThatARewoundLogKeeps`.
