# A retry taken for a timeout

**Found by** an independent tester of [560](0560-one-rule-for-a-resume.md), whose rule had this gap. The wrong index below was found while reading for the cause.

**How it showed.** A was refused, sent again and committed, and B was committed, with no end stored. A successor stored one end and crashed. The third process had B committed twice.

**Cause.** The successor cannot know that the first A was refused, so it finds that one under the retry's number. That does no harm, but now the retry is the refused one, and its twin
lies *after* the refusal. The trail told only of twins before a refusal, so the third process took the retry for an uncounted timeout, and passed a number over.

**Fix.** A successor gets ahead of the true numbering only at a refusal, and stays ahead only while each committed command has the bytes of one refused since. So if a leftover command has a later twin,
all numbers from that twin to its place are in one such run of retries. The client records those runs as it sends, the trail keeps the latest and the end of the others, and a successor ends if the span may lie in one.

A timeout that the cores no longer remember also got the index of a later command with its bytes. The trail now has the lowest number that may have timed out, and if that is forgotten the answer is `ErrExpired`.

**Rejected.** Counting a retry as any other twin is shorter, but ends the client after a plain outage: a timeout, a refusal and its retry.

**Cost.** Three more numbers in a `Sender`, and a note in the block for each batch with a retry. The history above ends the client. An uncounted timeout gets no index once any timeout is over 8,192 commits old.

**Tests.** `TestAnApplicationThatCrashesSubmitsEachCommandOnce` now has retries, crashes during a resume and processes without a `Sender`, and checks that no two commands share an index. It found this bug at seed 83;
`-crash-seeds` sets how many it plays. Also `TestARetryThatIsLeftOverIsNotTakenForATimeout`, `TestRetriesInSeveralOutagesDoNotHideATimeout` and `TestAnOldTimeoutDoesNotGetItsTwinsIndex`.
