# Readers and groups

## Problem

A group lies in one block, so whatever goes by blocks has it whole: batches and updates in Go, archives, `export` and `--until`.
But `Read` ended a page at its limit, and `Subscribe` a response at 1,024 commands or 1 MiB. An application that stores its position after each would apply a part of a group.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| A page that is full within a group | It takes the rest, at most 127 commands and 1 MiB | Ending before the group: with a limit of 1 no page could have it |
| The next index, with keys | The one after the group, also if its last commands have other keys | The index of the next selected command, which may lie within the following group |
| `tail --count` | Exactly so many, with `group_end` to show that more belong to them | Finishing the group: scripts take `--from N --count 1` for the one command at N |
| Progress | A part of a group does not count as applied, in `Subscribe` and in a named `tail` | Each command, as before: `await` would say yes while the application only holds the first in memory |

A reader may still begin within a group, if it asks for that index.
