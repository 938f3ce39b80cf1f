# `trim` went past a lack that it had found

An independent test of [2908](../archives/2908-trim-waited-for-a-hung-store.md)'s fix, by a model, put one archive back to an earlier copy while `trim` waited for another's slow store. The cores deleted what it lacked.
With cores of v0.4.0 they did so too if a look had found the lack, and a later one failed. And beside a silent core, a slow look made every trim fail.

**Cause.** `trim` asked the cores after 4 s, before all looks had ended. The quick store's first answer then stood for 30 s or more, and only the latest look was kept. Beside a silent core it cannot tell
a refusal, so it did not ask again.

**Fix.** The early call is undone. `trim` asks only when each store has a fresh look, which it is until 4 s after the next should have ended. The first look that finds a lack ends the trim, in any format,
and calls off a call that is under way. A call is not repeated once a look that has answered no longer counts.

**Cost.** `trim` again waits for a hung store although a follower would answer. Test, expected to fail: `TestATrimDoesNotWaitForAHungStoreWhoseFollowerAnswers`.
An outdated copy at the archive's location on the operator's machine now stops a trim in format 6 too. Test, expected to fail: `TestATrimTakesAFollowersWordOverAnOutdatedCopy`.
A loss in the seconds between the last look and the decision is still not seen.

**Not chosen.** One early call, with only followers' answers. Beside a silent core its outcome is unknown, so a later "nothing was trimmed" could be wrong.

**Tests.** `TestNoCoreIsAskedForATrimOnceALookHasFoundALack`, `TestNoCoreIsAskedForATrimBeforeASlowLookHasEnded`, `TestATrimThatWaitsForAnAnswerEndsWhenAnEarlierOneNoLongerHolds`.
