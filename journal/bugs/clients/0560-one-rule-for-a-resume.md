# One rule for a resume (K23, K114)

**Found by** independent testers of the clients and of applications. Two of the three faults came from our own fix of K114.

**How it showed.** A refusal that was stored late was acknowledged with an older command's index, and the next command repeated. A dead process's attempts, ordered after
its successor's first commit, repeated a command. A timeout older than 8,192 commits, never counted, made every command a conflict.

**What is known to whom.** The application stores ends, and resumes with `s`, one more than its stored commits. It sends again each command that has no stored end: one that timed out and
was committed, one whose commit or refusal was not yet stored, or one that no core has yet. The cores know the next number `n`, and the last 8,192 digests. So exactly `n - s` of the commands
that are sent again are committed, the others before the last of those were refused, and all after it are new. If the client miscounts by one, it repeats a command or loses one.

**Cause.** The client guessed twice. It took a probe for the last word on `n`. And it took a command that is not under its number for a timeout if it had a twin, and else for a refusal.
These two histories leave the cores with A, B, and both resume at 2 with A:

| history | A must be | a B that follows is |
| --- | --- | --- |
| A timed out; B was stored | committed | new |
| A was stored; a second A was refused, and B committed, with neither stored | refused | committed |

**Fix.** The rule is that a client sends nothing until `n` is final and it has found all `n - s`, and ends if a command may be either. Each request now carries a `Sender`, which reaches the client table through the log:

- A process number. A successor probes again under the next one, and no attempt of an earlier one is committed after that. This replaces the first command that went alone.
- How far refusals went, how far back the latest twin of a refused command is, and whether a `Submit` timed out. The first history above has no refusal, so A gets its index. The second ends the client.
  It could also be a first A whose commit was stored later than B's.

[565](0565-a-retry-taken-for-a-timeout.md) and [566](0566-a-process-without-a-trail.md) close two gaps in that trail.

A timeout past the window gets `ErrExpired`, as does a command with several twins. A refusal that comes after its `Submit` has timed out ends the client, since the application would count it as a commit.

**Cost.** A new kind of entry, of about 35 bytes for each client in a batch, and a new version of the client table. A client hashes each command, and keeps 64 KB of digests.
The cases of docs/api.md now end a client that had gone on by a guess, which was often right. Among them is an uncounted timeout of a process of an earlier release, whose late attempts are not shut out either.

**What stays, and why no fix is possible.** A is refused, B is committed, and A is sent again and committed. One application has stored the refusal and B; another only the last commit. Both resume at 2 and send A,
and then B, which is new for the first. The dead process did the same in both, so no trail differs. The first follows the recipe, and gets its answer. The same holds for a timeout that was not counted
and has the bytes of the command under its number; there only the index is wrong. It is a known issue.

**Tests.** `TestAnApplicationThatCrashesSubmitsEachCommandOnce`, `TestALateRefusalIsNotTakenForAnEarlierCommand`, `TestAPredecessorsAttemptsThatFollowItsSuccessorsAreNotRepeated`,
`TestAClientGoesOnAfterATimeoutThatIsOlderThanTheWindow`, and others in internal/intake/resume_test.go. The open part is `TestACommandIsNotTakenForALaterOneWithItsBytes`.
