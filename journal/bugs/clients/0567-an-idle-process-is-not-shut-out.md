# A resumed process that has sent nothing new is not shut out

**Found by** an independent tester of [560](0560-one-rule-for-a-resume.md).

**How it showed.** A process resumed and was stopped. Its successor committed a command. The first woke: a new command with an old one's bytes got the old one's index, its next was committed, and the successor ended.
That takes two live processes with one id, which docs/guarantees.md rules out, but docs/api.md says that a successor shuts its predecessor out.

**Cause.** A process first probes with its first command, and takes its number with its first new one. One that wakes then looks like a successor with an uncounted timeout.

**Why it is open.** These were thought through, and none was built.

- Taking the number in `Dial` would end a running client whenever another only asks what became of a command, which works today.
- Reading the number in `Dial`, and ending if it has risen, would end a plain resume whenever a dead predecessor's probe is ordered late.
- What should work: `Dial` waits for a probe, whose answer gives a number that rises with the log, and a client ends if the table has a higher one when it takes over. That changes the protocol and makes `Dial` wait for a majority, and no tester was left to try it.

[Fixed since](0760-a-resumed-process-takes-its-rank-in-dial.md).
