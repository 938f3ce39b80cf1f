# Ended attempts that are granted, and the faults of format 6 (open)

**Found by** a review of the guarantees and one of the tests. The guarantee said that an attempt that has ended is never granted, and no marked test showed the exceptions.
Four tests of faults of the line had moved to format 7 and lost their marks, though format 6 is in force until `finalize`. A fifth had lost its case in format 6.

**Now.** All are marked and listed again. Each test of format 6 also runs in format 7, where it must pass. None of this is a fix.

**Why format 7 cannot be mended.** The table forgets an id without a date after 262,144 more, and its verdicts on logged requests may not change. So only a client could refuse the repeat, before it submits.

| what a client could do, only reasoned | why not |
|---|---|
| Remember more than the table | A replica that starts from a snapshot has only the table, and a repeat may go to any replica |
| Turn the id into a UUID of version 7 | Every replica must make the same one, from the id alone, so its date would be arbitrary |
| Refuse such ids once the table has forgotten one | That is [4251](../../decisions/4251-forgetting-an-attempt-refuses-it.md), which stopped programs that followed the manual, for good ([5201](../../decisions/5201-ids-of-any-form-keep-working.md)) |

No later format can have all three of bounded memory, a grant for each fresh id, and a refusal for each ended one. A table of n bits has 2^n states, and there are more sets of ended ids than that.
Two such sets share a state, and an id that is in only one of them gets the wrong verdict in one history. A later format could refuse a request that has neither a dated id nor `began_ms`, which would leave only the new call.

**Format 6** has the verdicts of v0.5.0, whose replicas run beside these during an upgrade. Other verdicts would give a name two holders, which is worse than any of these faults. They end when format 6 only replays.

**Tests.** `TestAnAttemptWithoutADateIsNeverGrantedAfterItsEnd`, and those that call `onlyInFormat6` or `simulateKnownIn6`.
