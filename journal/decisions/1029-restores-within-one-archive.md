# Restores within one archive

Each restore begins an epoch, and a writer copies the restored log into that epoch's folder again. A reader's history is
joined from those folders. Three real cores were restored several times into one archive, with trims, and each export
was compared with what was acknowledged. No wrong byte came back, but commands that the archive had were left out.

| what happened | cause | now |
| --- | --- | --- |
| While the store was full after a restore, `export` printed none of 4,010 commands, and exited 0 | The newest epoch ended where its copy had come to. With a large log that lasts for hours | Until the copy is through, the ancestor's blocks stand in, up to the last whole block that the restore kept |
| A trim then overtook the writer of that registered archive, which gave up | Restored cores recall its reach in the epoch before | A writer reports that it has nothing, and only then asks where the log begins |
| After a second restore, to before the first restored log began, `export` began at 2,211 instead of 1 | Only the parent was tried | Every earlier epoch is. Trying the eight that a charter recalls failed in two of three random runs |
| Without one object, `export` began at 621 and exited 0 | That object proved the join | The charter proves it then, and a reader that needs the object fails |
| Damage in the old epoch stopped a restore for which the new one had all | The seam was at the trim point, and a restore begins at the checkpoint before | The seam is at the new epoch's first block |
| A second restore called a snapshot lost that the archive had | An untrimmed epoch is joined to none | A snapshot's name has its hash, so any epoch's copy is taken |
| A reader failed on a lost block that another epoch had whole | It took each block from one folder | Any epoch stands in whose charter shares the commands. A restore may shorten its last block, so that one counts only if the loss is known to end there. `verify` still reports the loss |

A core deletes trimmed files bit by bit, so a new epoch could also begin with blocks that were about to go. It now begins at the
last checkpoint before the trim point. Only a unit test showed that: 12 real first archives beside a retention all passed.
That slow deletion also hid the second row in two runs, which waited only 3 s after the trim.

Random restores, trims and blackouts then found one more. After two blackouts that a trim had passed, no new archive or epoch
could begin: the writer took it for used, since the oldest branch that the log still named was not branch 0. It now looks for a run.

## Not chosen

- Failing while a restored epoch is short is simpler, but leaves no archive to restore from just when a second try is likeliest.
- Copying only the blocks after the restore would save the second copy. But the retention could then no longer delete an epoch by itself.

## Left open

- Only an epoch's start says which branch was restored. Between its manifest and its start, a few small writes, the history cannot be read, and a reader is told so.
