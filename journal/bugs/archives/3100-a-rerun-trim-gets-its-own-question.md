# A `trim` that was run again went by the last run's looks

An independent test of the archive, by a model, found this loss. [3060](3060-a-rerun-trim-goes-by-an-old-look.md) tells how it showed.

**Cause.** A core takes a call within 1 s of a refusal for a repeat, and keeps its question and the answers. It did so without end, and for a new run too.

**Fix.** `ConfirmDuring` first lets that second pass, so a run's first call gets a new question. And a core reuses no question that is 30 s old,
which covers callers of the API that repeat for good. One run repeats for no longer than that, so it keeps its question as before.

| option | why not |
| --- | --- |
| Only the limit on age | A run that follows a short one still goes by its looks |
| Wait when a run has failed | A run that is killed would not |
| A new question for each call | A follower that needs over 6 s for a look would never be in time |
| A token for each run in `TrimRequest` | It is exact, but changes the wire, and looks are needed before format 6 too |

**Cost.** `trim` takes 1 s longer if an archive is registered.

**What stays.** Runs for the same index that overlap, and calls of the API within 1 s, count as one trim. Its last call may begin 30 s after the question, and waits 6 s.
A loss between a look and the decision is not seen, as within one run ([2910](../snapshots-and-trims/2910-trim-went-past-a-lack-that-it-had-found.md)).
The refusals of [3062](3062-one-bad-request-fails-a-waiting-trim.md) and [3063](3063-three-archives-stop-the-retention.md) stay too. No fix of them was tried.

**Tests.** `TestATrimGoesByNoLookOfARunThatHasJustEnded` fails without the wait, and `TestNoRepeatsOfATrimKeepALookBeyondItsLife` without the limit.
`TestATrimThatIsRunAgainGoesByNoLookOfAnEarlierRun` passes with either.

What stays of the loss is a known issue, with two tests that are expected to fail. In `TestATrimGoesByNoLookOfARunThatItOverlaps`, a run begins after the loss, and 0.5 s before
another ends. In `TestACallOfTrimGoesByNoLookForAnEarlierCall`, a call begins 18 s after the loss. Each deletes what the store has lost, in formats 5 and 6, and is refused if it comes a little later.
