# An independent test of the operator's word after a restore

This ran on three core processes on loopback, by the manual, together with the other late changes. No command was lost.
A clone here is a copy that shares the object `archive`, swapped in at the same path or mounted over it.

## Finds

| what | cause | outcome |
|---|---|---|
| `backup --to` and `init --authority` with a name that is not UTF-8 made another folder, and succeeded. `publish` opened another file. `init` of v0.5.0 does the same | The parser has a mapper of its own for paths, which the refusal of such strings missed | Refused too. Passing the bytes on would not do: an archive's location is text in the log |
| On an outdated clone with a gap, `--replace` said to run with `--accept-gaps`, and that run said to give `--replace` (2 of 2) | The first run stops before it passes a token, so both flags are needed | The advice names both |
| `archive --register` with a relative path, in a working folder that is not UTF-8, retries until its timeout and blames the cores | The location cannot be sent | Open. The error does name UTF-8 |
| `submit --json --together` takes a cut group, and `list --json` of a group's first key is refused | As designed | The manual says so |

A wrong guess: `--replace` on a clone that lacked trimmed commands seemed to hide a gap. It had copied them from the cores, and `export` was whole.

## What held

- **The archive.** After restores from a backup, from one made during the doubt, from the archive, and from the folders `before-restore.*`, nothing was deleted
  before the word. That held with a waiting trim, a blackout, a core with an emptied disk, and moves after the backup. Each word then released the trim.
- Two followers, one on a clone, let a retention of 2 s delete nothing for 14 s. After the word the clone's ended, and the other, which had run since before the restore,
  went on. The archive had all 210 commands and the 4 snapshots from during the doubt.
- A rehearsal's cluster was refused at the real archive, also with `--replace`, and changed no file there.
- **Groups.** Cut, filtered, repeated and reordered input went as the manual says. A session that was killed 12 times committed 20,042 lines once each, in their groups.
- **Get.** 225 answers were whole and current beside 37 writes of a group and 30 stalled callers of 3 MB. The receiver peaked at 181 MiB, and left no temporary file.
- **Snapshots.** Of 15 around groups, a trim and a retention, only the 2 at a kept group's end or the trim point were taken. A wider publisher published 0.7 s after the next command.

## Two second readings

The limit about old copies of most disks is true: the clone passed, and the cores trimmed 40 commands that only it had. After a plain blackout it was refused.

The check of [8200](../tests/8200-a-report-of-a-block-that-readers-do-not-get.md) is as strict as the old one against three false reports, in five tests:

| the writer reports | tests that fail, old check | new check |
|---|---|---|
| the truth | 1, the new one | 0 |
| the log's last block | 2 | 2 |
| the next block | 5 | 5 |
| another branch | 5 | 5 |

By reading, it no longer objects to a true report about an epoch that a later one has replaced in the store.
