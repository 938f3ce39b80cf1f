# A refill that a retention overtakes (open)

**Found by** a tester of the fixes for K101 and K106, which caused it.

**How it showed.** Two cores kept 30 s of the stream, and the third an hour. That one was replaced. In 2 refills of 5 the others deleted their oldest segment before it had all of that, and it then waited for good.
In a second form, a core that was stopped while it fetched the blocks before its checkpoint waited for ones that the others had since deleted.

**Cause.** A core gives up no command beyond its own retention for a checkpoint, also if it copied that command a moment ago.

**Not fixed.** A core whose log began in this refill could go on taking checkpoints until it is whole. That was not tried: it loosens the rule that keeps the last copy, and no tester could have followed it.
The fix for K101 stays, since without it the core deletes history, and here it only waits.

**Test.** `TestARefillThatARetentionOvertakesGoesOn`, marked as expected to fail, shows the first form.
