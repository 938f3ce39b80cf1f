# An empty first table gave a name two holders

**Found by** a tester, on real processes. A holder and a waiter in Go were stopped, the lease ran out, and the log was trimmed. The operator
published `[]` as the lease service's first table, as the manual said to do "if no lease was in force". The service granted the name. The Go
replicas still had the waiter's place, refused that request, and later granted the name themselves.

**Cause.** The manual's condition dated from when a table was only its leases. It now also has the lines, the ended attempts and the last token,
and `publish` took any bytes as a first table.

**Fix.** `publish --application leases` compares the table with a witness: the one that the whole log gives, or another application's snapshot that is a table.
Both are brought to one point of the stream, where equal tables have equal bytes. One that differs is refused, also with `--yes`, and so is a file that is no table.
Without a witness the answer is "not known", and a script fails. A list is no witness, since any application may write `[]`.

| other options, only reasoned | why not |
|---|---|
| Refuse whatever has no witness | A cluster that has trimmed its log before its first lease could never have one. Nothing that the cores keep says whether a trimmed command was a request, and a table may be inside a larger state, in any encoding. So there the operator must say it |
| Have the service refuse to load `[]` | Services that may not publish load that stored table at each start |
| Bring the tables together by requests, such as a roll call for each name | No request makes a table forget an ended attempt, which one replica would refuse and the other grant |

**What remains.** An operator who says yes to a wrong table, where there is no witness, still gets tables that differ. So does a program that uploads one to the
line `leases` by itself, which takes the right that is named for it.

**Cost.** A script that publishes `[]` after a trim needs `--yes`. `publish` reads the stream between the two tables, or all of it if the log is whole.

**Tests.** `TestAFirstTableThatDiffersFromTheGoReplicasIsRefused`, `TestServedLeasesNeedATableAfterAnEarlierTrim`, `TestATableIsComparedWithTheWholeLog`, `TestASnapshotIsAWitnessAtAnyIndex`.
