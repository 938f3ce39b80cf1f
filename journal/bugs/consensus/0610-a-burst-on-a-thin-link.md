# A burst on a thin link between cores all but stopped commits

**Found by** an independent tester of the whole cluster. v0.2.0 has it too.

**How it showed.** Two of three cores were behind 4 Mbit/s. Of four commands of 1 MB, one was acknowledged after 100 s, in which the link had carried 51 MB.

**Causes.** A connection counted as stuck if its socket had not taken a whole frame within a second, so slow ones were reset and lost what they had sent.
And each repeated pull was answered with another copy on another connection, which made all copies slower. The simulator has neither sockets that are reset nor frames that take seconds.

**Fix.** A connection works as long as its peer's TCP acknowledges bytes. A batch is not sent again while it waits on such a connection.

One run each, on a busy machine:

| case | before | with the first half | with both |
| --- | --- | --- | --- |
| Four of 1 MB, 4 Mbit/s | 1 after 100 s | 90 s | 27 s |
| The same, one at a time | 1 after 77 s | 2 after 91 s | 74 s |
| The same, 2 Mbit/s | none after 100 s | 3 after 92 s | 76 s |
| 4,000 of 1 KB, 4 Mbit/s | 2,601 after 78 s | 20 s | 42 s |
| Seven cores, 10 Mbit/s | 1 after 100 s | 40 s | 38 s |

**What is left.** Such a link still carries a burst 3 to 13 times over, statuses included. A copy that has left the socket, or that another core sends, is not known.

**Cost.** A system call for each connection four times a second. A batch that waits behind a lost packet may be sent again up to half a second later than before.

**Tests.** `TestASlowConnectionIsKeptAndItsBatchIsNotSentAgainUntilItIsStuck`, `TestSocketTellsWhatIsAcknowledgedAndWhatIsUnsent`.
