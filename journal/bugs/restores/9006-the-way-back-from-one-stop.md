# The way back from an upgrade in one stop lost commands

**Found** by a tester (N2): 30 of 40 acknowledged commands were gone after going back by the guide.

**Cause.** The guide backed up before it stopped anything, and the cores commit until half of them have stopped.

**Fix.** It stops all nodes, and then backs up the core whose log ends last. To stop the clients first was rejected: an operator cannot be sure of having found them all. The old release makes
the backup, so no change to the program could help.

**Test.** The step "go back from an upgrade in one stop" of `TestOperationsGuide` takes its order from the page, and submits while the cores stop. It runs today's program on both sides. The tester's script, with v0.3.0, lost 0 of 40.
