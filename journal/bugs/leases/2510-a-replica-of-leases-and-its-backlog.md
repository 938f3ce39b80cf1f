# A replica with keys of leases dropped the commands that it had saved

**Found by** an independent test of replicas, by a model. A trim passed a snapshot while it loaded, and the replica ended with a
`TrimmedError`, though it had saved those commands.

**Cause.** Requests from before v0.4.0 have no key. So such a replica always began with a subscription to all keys, and opened a
second at the first command of a later format. The saved commands went with the first.

**Fix.** It begins with its own keys, and changes only if it meets commands of an old format. So `await` also sees one worker
with one set of keys. A load from a snapshot that such old commands follow still has the fault, and gets that error.

**Test.** `TestAReplicaOfLeasesKeepsTheCommandsThatATrimTakesDuringItsLoad`.
