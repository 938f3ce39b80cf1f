# Faults of histories and upgrades that stay

## A bad sector in a half-upgraded cluster

**Found** by an independent test of disks, by a model (entry 2250). After a blackout the cores of v0.4.0 wait for the upgraded one, which waits to hear that they are whole.

They say so only in the ledgers of agreement, to a core that has joined, and to join it must first give up what it cannot read. To send them a status without a log would have them count on a core that
then goes away. To presume them whole has lost commands. So it stays, with a marked test on the real v0.4.0: `TestAHalfUpgradedClusterOutlastsABlackoutAndABadSector`.

## A history that runs nowhere (H25)

Three ways beside those of entry 2251 were worked through, and none was built.

| option | why not |
| --- | --- |
| `format` refuses in a grown cluster | The founder's machine has only its credentials and its configuration, which are those of the first day. Only the authority knows, and it is kept off the nodes |
| Every format waits for `found` | That ends the first case, and breaks every script that sets a cluster up |
| The cores wait, and the authority signs their history anew | Readers and receivers order histories by epoch, so it needs a new one. That is a restore from the cores' own folders, which exists |

The guide for going back to v0.3.0 cleared only the cores' folders. It now has the receivers' `history.pem` deleted too. With that step the second upgrade
passed on real processes. It is no fix: one receiver that keeps the file still stops the cores.

## `verify` of v0.4.0 after a restore to before `finalize`

Staged with the real release. Its cores, writer, `export` and `restore` all work with the archive. Its `verify` says that it is too old, and that no data is harmed. That is so: it reads
every object, and the undone history has some of format 6. They are the only copy of those commands, so they stay. The new `verify` passes.
