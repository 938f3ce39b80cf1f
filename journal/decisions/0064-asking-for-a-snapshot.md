# Asking for a snapshot

**A callback, not a new kind of item.** If `Subscribe` could yield a snapshot, every existing loop would have to look for one,
and a loop that forgot would skip commands. A `RestoreFunc` is both the request and the code that meets it.

**Methods, not options.** The first version gave `Subscribe` variadic options. That compiles for a plain call, but not for a
program that names the method in an interface, which is the only way to take either a `Receiver` or a `Subscriber`. Seven
packages of this repository broke. `FromSnapshot` and `SnapshotIfTrimmed` now return a `Reader`.

**A snapshot does not cure another history.** It would replace the reader's state, but not what the application has done in
the world. So the reader still gets its `EpochError`.

**The epoch is required when publishing.** Without it, an application that had missed a restore would publish a state of the
undone history, and every new depot would load that.

**A subscriber need not trust the name of the newest snapshot.** Each chunk's signed header repeats the index and a part of the
hash, and the whole hash is checked before the last chunk is handed over. A node can still name one that nobody has, so each
attempt asks another node first.
