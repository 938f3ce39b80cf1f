# A single run ended its own look at a slow store

An independent review, by a model, saw that [2907](2907-a-sleeping-store-stopped-the-retention.md) had dropped a check: after a hang, a store that takes 1 s for each request must move the retention. Put back, the check failed.

**Cause.** The run's look at the other store ended its own archive's old look, so it answered again. After so slow a look it took itself to have been away, and a writer that arrives ends all other looks.

**Fix.** The time of those looks does not count as being away. The cores still go by no look older than 30 s.

**Test.** `TestASingleRunDoesNotWaitForAnotherArchivesHungStore`, whose hard limit is now 35 s, and not 60.
