# Resuming after a timeout

K114, found by an independent tester of the clients. One `Submit` timed out, and was committed, as were later ones. After a restart by the recipe that command was refused, and so was every new one.

**Cause.** The recipe counts stored commits, and a command that ended unknown takes a number without being counted. The resumed client compared each command with one number only.

**Fix.** A command that is not the one under its number is looked for among the client's earlier numbers. If it is there, it gets that index, and one number is passed over.
If it is not, and the cores no longer remember all numbers, `ErrConflict` comes with `ErrUnknown`, since a refusal might be false. The recipe now says to count such a
command once a later one is committed, which is exact at any age. A resume that meets such a command reads up to 8,192 more digests.

A refusal that was never stored, of bytes that equal an earlier command's, looks the same to the client as a timeout. Looking at the next command does not tell them apart either.
The client decides for the application that follows the recipe. So this fix made one case worse, as a tester of applications showed: such a refusal is acknowledged, and the next
command repeated. That is a known issue. The fix stays, because the old fault took only a timeout and any later restart, and the new one takes a crash between a refusal and its storing.

**Test.** `TestResumingAfterSubmitsThatTimedOut`, `TestACommandThatMayBeOlderThanTheWindowIsNotCalledRefused`.

**Since then.** [560](0560-one-rule-for-a-resume.md) takes up what this left open.
