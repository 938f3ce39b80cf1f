# State in a database

## Problem

A depot that keeps its state in a database could not use `replica`. `Apply` had no error, `Restore` did not say which position to store, and a replica with
`From` still leapt to the newest snapshot: with the whole log there, it applied none of the two commands that it lacked.

## Options

None was timed, and only the last was built.

| option | against |
| --- | --- |
| Change `State` | Every program stops compiling, and a state in memory has no use for errors |
| Optional methods beside those of `State` | A database must then have an `Apply` that is never called, and a misspelled method is silently ignored |
| A second interface that takes one command at a time | A transaction, and so a sync, for each command |
| A second interface, `Store`, that takes a block's commands and has its own position | Chosen. A `State` is adapted to it, so the replica has one path |

The position is a method, not a field of `Config`: a store that was started without it would apply everything twice.

`From` now means "every command from here". An option would have left the skip as the default. A program that gave `From` reaches the same state as before, by the log.

The manual's `Apply` was run once on SQLite, outside the repository. After 34 kills during 5,000 commands its sum was exact, and a new store started from its snapshot after a trim.

## Whose fault a failed Restore is

Memory does not fail, so for a `State` the snapshot is blamed, and the replica tries the one before. A database may just be down. So a `Store` must say
`ErrSnapshotUnusable` itself, and any other error ends the replica.

## `null` and `{}`

A failed export may leave one of these, and JSON decodes both into any struct without an error. `Table` now refuses them, but within a larger state it is never asked.

| option | against |
| --- | --- |
| A table that first sees an index above 1 refuses all requests | Breaks a program that adds a table to its state later, or gives it only some commands |
| Refuse any snapshot that leaves the state empty, unless it has the bytes of an empty state | gob and gzip have many encodings of one state, so a good snapshot would be refused |
| Refuse these two values, unless the state then writes an empty value too | Chosen. It knows only JSON, and other wrong snapshots still need `withdraw` |
