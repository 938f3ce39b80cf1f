# A restart let a refused removal through

**Found by** an independent tester of the operator's tools, in the fix of [entry 740](0740-a-removal-took-the-last-copy.md).

**How it showed.** The only core that kept everything was restarted while its removal was being refused. Within 15 restarts it was removed, and index 1 was gone.

**Cause.** A core's first statuses do not say where its log begins. That passed for keeping nothing.

**Fix.** A core that has yet to say, or to be heard, counts as keeping all that is not trimmed, until it has been silent for 10 s.

**Cost.** Where a retention has deleted anything, a core that has run for less than 10 s refuses to remove a dead one.

**Test.** `TestACoreThatHasYetToSayWhatItKeepsDoesNotLeave`.
