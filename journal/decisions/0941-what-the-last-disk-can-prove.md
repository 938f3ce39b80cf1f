# What the last disk can prove

**The problem.** Three cores crashed under load, and one disk was left. Its restore lacked the last 1 to 4 acknowledged commands, whose bytes were on it. A command is
acknowledged when a majority has synced its slot, and its block is written later. And one damaged block made the restore refuse all ([701](../bugs/restores/0701-the-last-disk-with-a-damaged-block.md)).

## Accepts

The disk does not say which accepts were decided. Each is one of three:

| the accept was | keeping it |
| --- | --- |
| Decided | Is the point. The sequencer gives it the index that it had |
| Never decided | Commits a command whose client had no answer, as any new leader may |
| Overruled by a ballot that this core missed | Puts other commands at indexes that were acknowledged |

| option | why it lost |
| --- | --- |
| Store each decision before acknowledging | A second sync for each command, and the survivor need not be the core that answered |
| Keep the accepts as votes, for the restored cores to decide | The opener could not be known beforehand, and it is what shows that two drafts are equal |
| Cut blocks from them, as part of the parent epoch | In the third case a reader goes on with no error, over other commands |
| **Cut blocks from them, and part from the parent at the last stored block** | Chosen. A reader past that point is judged by its proof |

The trail already makes an accept order nothing after values that its leader did not know, so a mix of ballots needs no rule. A missing slot ends the run.

**A wrong guess:** that one rule would do for all backups. The audit failed at once: a running core's open block was cut early, and so had an earlier time than the live one. Readers at the
backup's own end had to undo 136 commands. A backup that is proven current has all that it promises in its blocks, so it takes no accepts.

## Damage

With a checkpoint after the hole, all else is kept, and the cores treat the hole as any that all have lost. Without one, the restore ends before it. Going on was weighed: it keeps up to 32 MiB more,
but the lost block may have opened a session or changed the facts. A session would then be told a wrong last number, and send commands twice. So those commands are named, and `export` prints them.

Either way the operator is asked, also for a backup, so that a nightly one still fails on a core that another could replace. Damage that the copy's own disk has done is never offered for consent: each file is compared with what was written.

**Tests.** `TestARestoreBringsBackTheAcknowledgedCommandsThatAreInNoBlock` compares the restored blocks with those of the lost history. The released folder of format 1 turned out to hold such a command, and two tests had expected its loss.
