# Limits of restores and upgrades (L3, L4, L11, W34)

These came from a reading of the documents, and the last from an independent test of restores, by a model.

**L3, damage after the last disk's last checkpoint: no fix.** The lost block is the only record of what it did to the sessions and
the facts. Later blocks are judged by that state: a trim, a publication or a change of the cores is granted or refused by it.
To replay across the hole is to guess, and a wrong guess repeats a session's command, or grants what the cluster refused. So the
restore ends before the hole and asks, any other source may fill it, and `export` prints the later commands. More checkpoints
would narrow the window, and not close it. `TestARestoreEndsBeforeAHoleThatNoCheckpointFollows` stages it.

**L4, leftovers: open.** No byte is deleted without a trim or a retention, and `export` prints them. To serve them, a core would
need an oldest index of its own again, which journal 910 removed. That was not tried.
`TestNoIndexIsCalledTrimmedWhileACoreKeepsIt` is back, marked.

**L11, rolled-back memory, twins, or old copies of most disks: no fix.** A core knows only its memory, its disk and its peers. If
all members of some majority lack a vote, each in a state that it once truly had, that run cannot be told from one in which the
vote was never cast, and there they must go on. Going back to v0.3.0 loses the later commands because that program cannot read them.

**W34, `Restores` after a second restore of one backup: open.** The count comes from the backup, and emptied disks know nothing
else. The manifest's rank was weighed, but it follows the clock. The authority cannot count either: it signs once for each core
when `restore` does that, and never learns which of those were founded. A signed count would need a new format.
`TestASecondRestoreOfOneBackupIsCounted` is marked.
