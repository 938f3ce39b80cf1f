# What a stopped core's log proves about its end

**Problem.** Five known issues came from one habit: a tool took the end of a stopped core's log for the end of the history.
Entries [3164](../bugs/storage/3164-a-checkpoint-past-the-end.md) and [3165](../bugs/restores/3165-accepts-in-a-stopped-cores-backup.md) had each patched one case, and left the rest.

**Invariant.** A tool calls a command committed only if a block on that disk says so, and calls a log whole only if something apart from the log proves its end.

| fault | before | now |
|---|---|---|
| `export` of a folder left out accepted commands in silence | Stopped at the last block | Fails, and names the undecided indexes. `--accepted` prints them |
| `export` and `Archive.Read` of a backup gave them as committed | One archive, whose note alone marks them | Both read through `restore.ReadCommitted`, which ends with the same error |
| `backup --cores` passed a stopped core that lacked something | Compared indexes and epochs, and asked about 1 sound core in 24 | Refuses while any core serves. The comparison is deleted |
| A folder without `reached` passed for whole | Only a later checkpoint raised a doubt | Always in doubt. So is a log with more segments than a stopped core's note says, as after a way back to v0.4.0 |
| `--until-index` kept a motion in the last block | Cut the block only if commands followed | Always cuts it |

**Weighed.**

- To note the last decided slot at an orderly stop would let `export` print the open block. It changes `reached`, which a rollback must still read, and a core
  that stops under load has undecided accepts anyway. The open block lasts 3 to 80 ms, so the error is rare without load. Not built.
- To store a backup's accepts in objects of their own leaves every earlier backup to the note, and so makes two readers. One reader of the note serves both.
- To drop the accepts from a restore loses acknowledged commands when one disk is left. They stay: an unanswered command may be committed.

**A wrong guess.** A trial had closed the last row with one changed line, and the marked test passed. But a checkpoint after that very block has the same block number and
next index as the cut block, so the restore copied it, and the motion came back through its facts. The test now has that case, and `ending.within` drops the checkpoint.

**Cost.** `backup` and `restore` ask about every folder that only v0.4.0 or earlier has run, and about backups of format 1, which look the same. Four tests of the store cut the
power and then made a backup unasked, which only worked because their rig wrote no note. They now consent to a doubt, and still to no damage.

**Left.** While a writer has begun a restored epoch but not yet copied its log, the archive takes the last shared block from the parent, uncut. It has the same commands.
