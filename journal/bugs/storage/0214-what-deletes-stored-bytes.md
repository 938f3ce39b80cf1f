# What deletes, cuts or overwrites stored bytes

Every such place in a core, a receiver and the tools, from a search for the calls that remove, rename or create files. No segment is ever truncated or written twice.

| place | what goes | why it is not the last copy |
| --- | --- | --- |
| `store.sweep`, after `Trim` | Segments and patches before the base | It may be. An operator's trim, decided in the log, gave them up, and passes no snapshot unless told to |
| The same, after `Retain` | The same | It may be. The core's own retention, within what the cores have released |
| The same, after a `Rebase` | The whole log, for a peer's checkpoint | `paxos.View.MayRebase`: only what the core's own retention or a trim allows |
| `store.ShedDamage` | Blocks before the oldest | They were trimmed already. Those from the oldest on stay, and a refilled core fetches them |
| A start that meets damage (`endAt`, `withSegment`) | The log's end, from use. The files stay until a trim passes them | Nothing proves it. The core counts as a lost disk, of which the guarantees allow a minority. Repaired damage, and damage that all cores have, cause no cut |
| A start that meets a torn frame | That frame, from use | The mark shows that it was never reported; without a mark the core recovers first |
| `store.setAside` | Nothing: a segment is renamed to `.damaged`, and numbers are not used again | |
| `store.dropLaterPatches` | Patches past the log's end | The log has given up their blocks, as two rows above |
| `store.Repair` | An earlier patch of that block | It is written only while the block cannot be read |
| `store.rescue` | Whatever has taken the open segment's name | It is replaced by the open file, which has all that was synced |
| `removeTemporaries`, `publish`, `reinstall` | `.tmp` and `.unsynced` files, only of the log's own names | Nothing rests on a file before it has its name. A flagged file is replaced by its own copy |
| `writeMeta` | The earlier `meta` | An atomic rename of a synced file. `format`, `backup` and `restore` refuse a folder with a `meta`, a segment or, for the last two, a patch |
| `RemoveSnapshot`, by the keeper | A snapshot's bytes | No line in the stored facts names it, and a decided `sweep` refuses any publish that was under way |
| The same, by a copy | A snapshot that the copy has made itself | The source has gone on to a newer one |
| `DropLegacy`, `fleet/former.go` | Format 2's `snapshot` and `roster.json` | The facts have them. The upgrade's kept folder has its own links |
| The mark, `current` | Their earlier content | They hold no data. Without a mark the core recovers first |
| `revocations.pem`, on nodes, in copies and in the authority's folder | The earlier file | It is replaced by a superset, atomically |
| A receiver's spool and `cores.txt` | Old pieces; the earlier list | They are caches of what the cores have |
| `issue --renew`; `tail --from-snapshot FILE` | The earlier credentials; that file | The operator asked for it by name. `init` refuses an authority that exists |
| The guide's recipes | Nothing: files move into a new folder each time | Only the steps that say "when you are sure", or "empty its folder", delete |
