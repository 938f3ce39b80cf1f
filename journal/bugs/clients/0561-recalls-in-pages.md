# A resume after a timeout hangs on a thin line

**Found by** a tester of the fix for K114, which caused it. See [376](0376-a-resume-on-a-thin-line.md).

**How it showed.** Behind 256 kbit/s, a resume that had to look back got no answer, on one connection after another.

**Cause.** The cores sent up to 8,192 digests in one message, and were asked again ten times a second. Pongs waited behind that, so the client took the core for dead.

**Fix.** The client asks for 256 at a time, and for the next when those have come. An earlier client still gets all at once.

**Cost.** Up to 32 round trips for a whole window, where it took one.

**Tests.** `TestAClientResumesAfterATimeoutOnAThinDownlink`, `TestAClientResumesAWholeWindowOnAThinDownlink`.
