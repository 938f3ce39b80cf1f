# A resume on a thin line never ends

**Found by** a tester of the fix for K114, which caused it.

**How it showed.** A client with 9,000 commits resumed behind 256 kbit/s, and had no answer after a minute and 34 connections.

**Cause.** Every resume asked for the client's whole window, 100 KB in one message. The answer to a ping waited behind it, so the client took the core for dead, and began again.

**Fix.** It asks from the number that it resumed at, and goes further back only if a command is not under its number.

**What stays.** By the code, such a look back, or a resume with thousands of commits that were not stored, still fails on a line under about 400 kbit/s. Sending the answer in pages would mend that.

**Test.** `TestAPlainResumeRecallsOnlyWhatWasNotStored`.
