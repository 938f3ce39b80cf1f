# A restore that counted on a learner waited without saying why

**Found by** an independent tester who checked records of requests.

**How it showed.** A backup was made while a core was still a learner, and restored to a bare majority with that core among it. No epoch was founded, and status said that the cores were agreeing on one.

**Cause.** A founding rightly needs a majority of the voters. Status and the guide counted learners too.

**Fix.** Both count voters, and status names the cores to restore.

**Test.** `TestAFoundingSaysThatALearnersRestoreDoesNotCount`.
