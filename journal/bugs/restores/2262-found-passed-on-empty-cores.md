# `found` passed on empty cores

**Found** by an independent test of the operator's tools, by a model. A restore had failed on every core, and they were started empty. `found` exited 0.

**Cause.** It took "no core waits for a signature" for "the history is founded".

**Fix.** That now takes a core that serves. Otherwise `found` waits for its timeout, and fails with what each core waits for.

**Test.** `TestFoundFailsIfAllCoresAreEmpty`. **Cost:** a repeated `found` fails while no core serves, for whatever reason.
