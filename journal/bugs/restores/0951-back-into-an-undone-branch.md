# A receiver went back into an undone branch

**Problem.** `TestReceiversLeaveABranchThatIsUndone` had failed once in CI, and never again. It did not fail in 300 runs
in virtual time either, so repeating it was no way to the cause.

**Cause,** found by reading. A receiver leaves its branch once the cores' ticks have contradicted it for 3 s. Each such
tick sets a timer, and all of them come due at the same moment. The first noted the node's branch as abandoned, and
cleared it. The second then noted the cleared branch in its place. So the receiver nearly always forgot what it had left.
Only the second half was rare: a neighbor had to be still in the undone branch. In the test all three receivers leave
within milliseconds, but in a fleet any receiver that is cut off from the cores would do.

**Fix.** A timer notes the branch that the node had when the tick came.

| option | why not |
| --- | --- |
| Void a timer if the branch has changed | A receiver's tick also sets a timer, which clears the branch and notes nothing. If that came first, nothing would be noted |

**Shown by** `TestANeighborThatLagsLeadsNobodyBackIntoAnUndoneBranch`, which supplies the rare half: it failed 10 times
of 10, and now passes 20 of 20. The output of the failure in CI was not kept, so this is the one cause found that gives it.

**Left.** A receiver that hears of the new branch only from other receivers joins afresh and notes nothing, since they
could be replaying old ticks. It can then meet the undone branch again, until a core's tick reaches it.
