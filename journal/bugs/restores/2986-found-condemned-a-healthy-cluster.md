# `found` condemned a healthy new cluster

**Found** by an independent test of entry [2980](2980-a-format-that-a-restore-outranks.md), by a model. A `found` ran just as plainly formatted cores founded themselves. Every later one
said that their history was outranked, and advised a restore or a new format. That was 1 run of 20, and 11 of 25 when aimed at the moment.

**Cause.** The first run signed, but the cores had pledged under the first manifest. That entry took any signature, but for a restore of their own epoch, as one of a later history.

**Fix.** That part is undone for formats: only the signature of a restore of another epoch counts. To note a signature as spent was rejected, since an interrupted `found`, or one of v0.4.0, would leave no note.

**Test.** `TestFoundPassesAfterAFormatWasSignedInVain`.

**Cost.** As in v0.4.0, `found` passes beside a plain format that a signed one outranks. So it does after a restore that it has not seen, if a format was signed since. The folder is the same whether or not a signed format was founded.
Test, expected to fail: `TestFoundFailsBesideAFormatThatASignedOneOutranks`.

A second reading saw that `TestFoundFailsBesideAFormatThatARestoreOutranks` had come to pass without `Past.Outranks`. It has a third case now, which only that can detect.
