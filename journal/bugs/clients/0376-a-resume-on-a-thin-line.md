# A resume on a thin line never ends

**Found by** a tester of the fix for K114, which caused it.

**How it showed.** A client with 9,000 commits resumed behind 256 kbit/s, and had no answer after a minute and 34 connections.

**Cause.** Every resume asked for the client's whole window, 100 KB in one message. The answer to a ping waited behind it, so the client took the core for dead, and began again.

**Fix.** It asks from the number that it resumed at, and goes further back only if a command is not under its number.

**What stays.** Such a look back still hangs at 256 kbit/s, as the tester then showed, and by the code so does a resume with thousands of commits that were not stored. It is a known issue, with
`TestAClientResumesAfterATimeoutOnAThinDownlink`. Sending the answer in pages would mend it, and was not tried.

**Test.** `TestAPlainResumeRecallsOnlyWhatWasNotStored`.

**Since then.** [561](0561-recalls-in-pages.md) takes up what this left open.
