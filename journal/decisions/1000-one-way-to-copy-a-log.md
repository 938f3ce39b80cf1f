# One way to copy a log, and a restore to any moment

**Problem.** `backup` copied a live folder file by file, and `restore` copied that and changed its end. Eight bugs came from trims and snapshots that moved meanwhile, and each
added a round or a refusal. A restored folder also held the segments of two logs, so one that lost its last was refused (simulator seeds 551 and 1131). And a copy of files cannot end within a block, or join two sources.

## Backup

| option | verdict |
| --- | --- |
| Ask the running core, as `archive` does | `backup` has no credentials, and must work on a dead core's disk |
| Read the folder, and begin again when a trim overtakes | That was the old design, with its limit of eight rounds |
| Hard links | They write to a disk that may be read-only or hang |
| **Open all files at once** | A removed file stays readable, so no trim can overtake. It costs two descriptors for each 128 MiB |

Open files keep their space. So the backup closes those that it has passed, and gives up once it holds more than is free.

## Restore

It writes a new log, block by block. A data folder, an old backup and an archive are three readers behind one interface, so there is one rule for where a log may end.

- **It begins at the trim point of the chosen moment.** The first idea was all of the source, but a month does not fit a core.
- **`--until-index` drops the empty blocks after that command.** They hold motions, and the mistake may be a trim.
- **A block that is cut keeps its trail.** The first idea was a new one, since the block differs. But then a reader who had stopped within the kept part would fail its proof, and be told to undo all. A reader past the cut finds another block at its index, whatever the trail.
- **Sources must be of one epoch.** Across a restore, empty blocks make it unclear where two logs part. An archive joins its own epochs by comparing headers.
- **It makes its own checkpoints,** one for each 128 MiB. With only an archive's, the first start would replay up to 10 minutes of stream.

**What failed.** A log whose last blocks were trimmed or lost gave an archive that ended before its last checkpoint. It verified, and could not be restored. The writer now notes that end, and every backup finds its own restore's end before it succeeds.
And the first restore within a block copied on past the cut, which the test of every index found at once.
