# Two waits that never ended (O25)

**Found by** an independent test of operations, by a model.

**How it showed.** A `Subscriber`'s 257th subscription got neither commands nor an error. And with two healthy cores,
`status --check` never passed, so the loop of a rolling restart never ended.

**Cause.** A full node was tried again like one that is down. Status called any bare majority a problem, though two of
two is all that there is.

**Fix.** A subscription ends with `ErrTooManySubscriptions` once all its nodes have been full for 40 s, which outlasts
the places of readers that have vanished. Two of two cores is a warning that does not fail the check.

**Test.** `TestASubscriberIsToldThatItsNodesStayFull` and `TestTwoHealthyCoresAreNoProblem`.
