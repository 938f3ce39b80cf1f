# A worker that told no keys filled any post

**Found** in entry [2350](../credentials/2350-a-place-belongs-to-keys-and-credentials.md). A client of v0.4.0 that read at a standby stood in for a worker of other keys.

**Cause.** Its reports have no keys, and its own node took it to have kept them.

**Fix.** It fills no post. The node tells `await` which posts such workers might fill, and each standby tells what its guests read. Only that makes a yes.

**Cost.** Such a worker is `short` while its standby, or that one's core, runs v0.4.0, if its own node has not met it in a call.

**Still open.** The roster of format 5 has no room for posts, and a Go reader of v0.4.0 that asks for all keys may be a replica of some.
`TestAnOldReaderOfSomeKeysStandsInForNoneOfAll` is marked. Both end with `finalize`.

**Tests.** `TestAWorkerThatReportsNoKeysFillsNoPost`, which was marked, and `TestAStandbyTellsTheKeysOfAWorkerThatReportsNone`.
