# A Go program that answered an `EpochError` with `From` could mix two histories

**Found by** an independent test of the readers, by a model. Entry [2504](2504-an-undo-keeps-its-epoch.md) changed the recipe, and left programs with the earlier one open.

**Cause.** `From` has no epoch, so a second restore that went further back passed unnoticed.

**Fix.** The process recalls each undo, by cluster and index, and gives its epoch to a subscription that starts there without one. It forgets the undo once
such a subscription has applied a command, or has got the next error.

**Cost.** An undo that nobody answers can give one needless `EpochError`, to a later `From` of exactly its index after a deeper restore.

**What no node can tell.** A program that stores the bare index and restarts makes the same call as a new reader of that index, which must be served.
`From` itself could return the epoch, but it does not know the cluster. That is now among the limits.

**Test.** `TestAReaderThatAnswersAnUndoWithFromMixesNoHistories`.
