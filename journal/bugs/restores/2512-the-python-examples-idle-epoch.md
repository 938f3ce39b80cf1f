# A Python reader without keys was never current after a restore

**Found by** an independent test of the examples, by a model. The restore had lost nothing, and the stream was idle.

**Cause.** `subscribe` dropped the epoch of a response without commands, so the position never had the read index's.
**Fix.** It yields a position whose epoch has changed.

**Test.** `TestPythonClientTellsOfANewEpochInAnIdleStream`.
