# After a restore, the operator says which store is the archive

## Problem

A restore takes the log's [token](5100-an-archives-token.md) back to the backup's. A clone that was outdated since has that token too, so its writer
could release commands that only the clone had. The restored log has nothing by which to tell the two apart.

## Invariant

In format 7, no writer's word deletes a command or a snapshot between a restore and an operator's word on which store is the archive.

The registration records the log's count of restores. While a block has another, `State.ArchiveInDoubt` refuses each release and each exchange of the token.
Writers go on copying and reporting. A run with `--register NAME --replace` makes the one exchange that is granted, and that records the new count.

## Options

| option | outcome |
|---|---|
| A restore from the archive records its newest token | Not built. It covers no restore from a backup or a disk, so the word is needed anyway. All cores must restore equal logs, while each reads the store at another time. And the source may itself be the clone |
| `--register` in a single run is the word | It changes no script, and keeps every refusal. But the manual's single runs all give it, so a timer would choose |
| A new flag | It would keep every refusal too, at the price of one more flag for what `--replace` already means |
| **`--register NAME --replace`** | It is refused with `--follow`, and no timer has reason to give it. It also takes a store that is surely wrong, so the manual has a plain run come first, and only a writer that has passed its checks logs the advice |
| The word is part of the registration | A clone's follower could win the token between the word and the first exchange |
| Tokens go on meanwhile | The clone would outdate the original, whose writer would then advise to go on with the clone |

**Cost.** One command after each restore. If nobody gives it, the cores' disks fill, as they do without a writer. Status warns at once, and `trim` names the command.
No alert of its own does, so an operator who reads neither hears of it from the alerts on disks.

## Two more ways for the clone

I found both by reading my first version. Each has a test that fails without its fix.

- **A clone on another machine registers as a move,** under a follower with `--register`. The doubt passes on to the new id. But after `--replace` at the original,
  the clone's id still had more moves, so its next writer took the registration back. `--replace` now gives its store as many.
- **A token of the undone history can outrank the restored epoch,** after a blackout under a fast clock. The chosen token now outranks all in its store, and those are at least its clones'.

The strict test failed 4 times in 80 at first. It had turned the retention off and given the word at once, so the original could still grant the retention's wish. It now waits 5 s.

## What is left

| case | why |
|---|---|
| A restore of a log in format 6 | Its rules are frozen, and have no place for the word. A core could refuse answers while the registration is older than the restore. But v0.5.0's cores would take them, a move would lift that, and every cluster that was ever restored would stop deleting in the upgrade. It stays a known issue |
| `finalize` after such a restore | It asks for no word, since the state does not say whether the restore was a minute or a year ago |
| A backup from before the registration | That log has no archive, and deletes without one. The first writer with `--register` registers its store, as in a new cluster |
| Old copies of most disks, put in place without `restore` | They take the token back too, and look like any blackout |
| The operator chooses the clone | No node can know |
