# A local cluster that had lost a core left its ports for good

**Found by** a developer who looked for tests that rely on ports which they have given up. After `cores remove`, `tidewater dev` was stopped, and another program took its block of ports.
The next `dev` waited for ever: "only core-1 can vote here".

**Cause.** After a change of the cores the log has their addresses. `dev` moved to free ports all the same, where the cores never met, and wrote those over the right ones in `nodes.json`.

**Fix.** Once a core's credentials are revoked, `dev` refuses to move the others. It names the port, and changes nothing, so it starts when that is free.

**Test.** `TestALocalClusterThatLostACoreDoesNotMoveToOtherPorts`.

**Cost.** `dev` also refuses after a core was only revoked, where it could have moved. It does not see a change that only added a core by hand.
