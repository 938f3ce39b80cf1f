# Trims that stranded readers, or came undone (K5, K19, K30)

Independent reviewers of v0.2.0 found these, and they were dealt with before this round. Their scripts were run again as they are.

| bug | now | test |
| --- | --- | --- |
| K5: `trim` with no snapshot said nothing | It says who could no longer start, and asks on a terminal. In a script it goes on, since a cluster need not use snapshots | `TestTrimSaysWhomItStrandsAndAsksOnATerminal` |
| K19: a replaced core and a restarted receiver served trimmed commands | A trim is decided in the log, and ticks tell of it | `TestAReplacedCoreServesNothingThatWasTrimmed`, `TestAReceiverTakesNoNewReaderForTrimmedCommandsThatItStillHas` |
| K30: a trim at the head of a quiet stream stopped receivers | They go on | `TestTrimsAtTheHeadOfAQuietStreamStrandNobody` |
