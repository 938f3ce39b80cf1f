# A predecessor's late attempts

K23, found by the developers, and shown by an independent tester of the clients. A, B and C were sent, B was refused, and the process died with nothing stored. Its attempt at C was ordered after its successor's probe, and A, C, C was delivered.

**Cause.** The successor took one probe for the last word, and then pipelined B and C, one number off.

**Fix.** Only a part is fixed. The successor's first new command goes alone, and it probes and recalls again before any other. If that command meets other bytes, it
goes back to matching. That covers all attempts that are ordered before its own first, for two more round trips after a resume.

Attempts that are ordered later still can repeat a command, which is a known issue. Two ways to close that were weighed:

| way | why not |
| --- | --- |
| A client sends the command after a refusal alone | Under overload, timeouts make refusals, each of which would cost a round trip and so make more |
| A batch names the digest that each run must follow | Cores differ in which digests of format 1 they know, so they could decide differently. Equal commands in a row defeat it too |

What is left is a number for each process in the client table, and so in blocks.

**Test.** `TestAPredecessorsAttemptsThatFollowTheProbeAreNotRepeated`. The open part is `TestAPredecessorsAttemptsThatFollowItsSuccessorsAreNotRepeated`.

**Since then.** [560](../clients/0560-one-rule-for-a-resume.md) takes up what this left open.
