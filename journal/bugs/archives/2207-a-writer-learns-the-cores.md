# A writer learns the cores

An independent test of the operator's tools, by a model, moved two cores of three, and stopped the third. A following writer
then stored nothing, although the others committed.

**Cause.** It kept the addresses that it was given.

**Fix.** Each head has the list of cores, as answers to clients do. The writer tries those after its own. Silence at a learned
address does not keep it from finding that blocks are gone, since its machine may have no route there.

**Cost.** A failing call may try more addresses.

**Test.** `TestAnArchivesWriterLearnsTheListOfCores`.
