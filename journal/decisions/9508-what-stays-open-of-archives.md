# What stays open of archives, and why

The arguments on clones and on `finalize --check` are earlier ones, which somebody who had not written them has read against the code. That on full disks is new.

## A clone that is written first

The two worlds of [5100](5100-an-archives-token.md) hold: every object and message is the same. The seeds of [9500](../bugs/archives/9500-failed-offers-outranked-a-token.md) check what is left of
the promise. Whichever copy goes on has every command that the cores delete.

## An outdated clone after a restore

A restore takes the token back, so a clone that is as new as the backup passes if it is written first. It too has every deleted command of the live history.

| option | outcome |
|---|---|
| Delete nothing after a restore, until an operator names the store | It was built, and its tests passed, but it did not land. It changed replicated rules, which takes a format. The cores could refuse by the token's epoch instead. But either way every restore stops the retention of an operator who follows the released manual: the audit's drill needed a new step. And the clone that is written first stays |
| A restore from the archive records its newest token | Not built. All cores must draft equal logs, and each reads the store at another time. The record that begins an epoch has no place for it |
| Take `--register` for the operator's word | It passes the marked test, which gives none. But a cloned machine's writer has its original's flags |
| Wait for a copy with a later token to appear | A timeout would decide which copy counts |

So a fix exists, at the price of a new step after each restore. It belongs with the next format. The test stays marked.

## Disks that fill beside a store that takes no token

Such a store takes no run either, so the cores must keep all later commands in any design. Beyond that they keep only what was stored after the last token, which is a follower's last 10 s.
A store that is put back under a follower cannot be told from a clone, so it waits for `--replace`, and status says so. Both are the safe side.

## `finalize --check` beside a stopped old writer

The marked test runs the old program and then the new, with one machine, one name and one store. A writer that is upgraded in place sends the same bytes, and must pass, or nobody could finalize.
The old program stops at the first head in format 7, before it stores or confirms anything.

## A leftover from before v0.4.0

The argument of [2260](../bugs/restores/2260-no-reader-gets-a-leftover.md) holds, and that entry has a real attempt. A core that missed an operator's trim has the same disk as one with a
longer retention, and no log of that time records a trim. To serve its commands breaks the promise that trimmed commands stay away.
