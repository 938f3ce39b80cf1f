# A `trim` that is run again at once can delete what an archive's store has lost

An independent test of [2910](../snapshots-and-trims/2910-trim-went-past-a-lack-that-it-had-found.md)'s fix, by a model, repeated `trim` without a pause while one archive was away, and emptied the other meanwhile.
When the first was back, the cores deleted, up to 69 s after the loss (3 of 3). The first archive still had the commands. Pauses of 1, 2 and 10 s gave refusals. The bug is older than that fix.

**Cause.** A core keeps a trim's question, and its answers, for as long as repeats come within 1 s (`Keeper.inquire`). The caller stops repeating when a look for which it has vouched
no longer counts, but the next process has vouched for none.

**Fixed since,** in [3100](3100-a-rerun-trim-gets-its-own-question.md). It was found too late for a fix to be tested. Not tried: bound a question's age at the core, or have a failed `trim` wait out `repeatWithin` before it exits.

**Test,** then expected to fail: `TestATrimThatIsRunAgainGoesByNoLookOfAnEarlierRun`. With pauses of 2 s it requires a refusal.
