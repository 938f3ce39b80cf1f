# What a review of the last remainders found

A model that had not written [6000](../../decisions/6000-clones-lease-clocks-and-undos.md) read it, and found two regressions. Each test passes on the code before it.

| find | cause | now |
|---|---|---|
| An ended lease attempt was granted | A refused call was dated again, by the replica's time less the call's age. A suspended machine's clock does not count its sleep, so the new date was too late | No second try. A call through a replica that is far behind is refused once, which is the safe side |
| Before `finalize`, an outdated clone released commands | Only the reports' times were compared. After a fast clock is set right, or undone, those do not rise | Indexes are compared too, as they were |

The review also found that the test of the needless undo had come to require the very `EpochError` that it used to forbid, and that the guarantee had been reworded to
fit. The error's new text is true, but the reader still undoes what comes back. So the mark, the known issue and the guarantee are back.
