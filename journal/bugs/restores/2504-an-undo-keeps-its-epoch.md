# The documented answer to an `EpochError` let a reader mix two histories

**Found by** an independent test of the readers, by a model. An operator restored to command 4, and then to 2. Between the
two, a reader undid from 5 and went on with `From(5)`, as the manual said. It ended with the old commands 3 and 4 and the
new 5, and no error.

**Cause.** That recipe drops the epoch, and a position without one accepts any history until its next command.

**Fix.** The commands before `FirstIndex` are by definition those of the reader's own epoch, so it keeps that. The manual
and the error say so, and `EpochError.KeptEpoch` gives it. The error's new epoch would not do: after a rollback it is not
that of the last kept command. An empty page of `Read` now also gives an epoch to a position that has none, which protects
pollers that follow the earlier recipe. A Go program that follows it, and stores only `command.Next()`, must be changed.

**Tests.** `TestAReaderThatHasUndoneHearsOfARestoreThatGoesFurtherBack`, which fails with the earlier recipe, and
`TestAnEmptyPageGivesAnEpochToAPositionThatHasNone`.
