# An added core could not be added again

An independent test of the operator's tools, by a model, restored a backup from before the first change of the cores. `cores add` of the emptied, running core
was refused, as if the cores were configured differently.

**Cause.** A core that is on no list tells empty addresses, and those were compared.

**Fix.** They are left out.

**Test.** `TestACoreWithoutAListDoesNotHoldUpTheFirstChange`.
