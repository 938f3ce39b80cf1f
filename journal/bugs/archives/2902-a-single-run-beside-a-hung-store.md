# A single run waited for another archive's store

An independent test of the archive's fixes, by a model, found that a single run took 30 s while another archive's store hung.

**Cause.** Since [2650](2650-looks-must-be-of-one-time.md) it looks at the other archives, one after the other, with only a look's lifetime as its limit.

**Fix.** It looks at all at once, and passes over a store that does not answer a first request in 4 s, the time that a core gets. A short limit on the whole look
would have shut out slow stores, and with them the retention.

**Cost.** A store that takes longer for one request needs a writer with `--follow`. One that hangs only after the first still holds up the run.

**Test.** `TestASingleRunDoesNotWaitForAnotherArchivesHungStore`.
