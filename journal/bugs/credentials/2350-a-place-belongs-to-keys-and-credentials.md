# A worker's place belongs to its keys and credentials

**Found** in entry [1900](../workers/1900-every-served-worker-counts.md). The worker for `west/` ended, one for `east/` began, and `await` said yes.
A look for the same mistake found that other credentials took a place too, once the receiver had restarted.

**Cause.** Only the number of a name's workers was kept.

**Invariant.** For each holder and prefix, as many workers read those keys as ever have at once.

**Fix.** That pair is a post. The board counts each, and the data folder and the roster keep the counts. The roster takes them from format 6 on.
Until `finalize`, a receiver that restarts without its data folder, or a core that restarts, recalls only the number of workers.

| option | verdict |
| --- | --- |
| A digest of each worker's keys | Small, but a worker that adds a prefix would need an operator |
| The union of all workers' keys | It misses west, west, east turning into west, east, east |
| A count for each prefix | Built. Wider keys, or the same ones shared out anew, need no operator. A worker with many prefixes has one digest for them |

A worker that reads at a standby gives its keys in its reports. One that does not, such as an old client, is taken to have kept them.

**Tests.** `TestAWorkerOfOtherKeysTakesNobodysPlace`, `TestADataFolderRecallsTheKeysOfItsWorkers`, `TestAGuestKeepsItsPlaceAndItsKeysAtItsOwnDepot`,
`TestWorkersTakeThePlacesOfThoseWhoseKeysTheyRead`, `TestNobodyStandsInForOtherCredentialsAfterARestart`.

**Cost.** A name that gives up keys needs a `retire`. One with over 16 KiB of posts is `crowded`. Each call of a named reader counts its name's posts.

## Wrong on the way

An independent test of this change, by a model, found two false noes.

- A replica with keys of leases reads all keys for a while, and that post stayed vacant. It now says which it applies (`TestAWidenedSubscriptionHoldsOnlyItsOwnKeys`).
  A first try widened the open subscription, which an embedded cursor ignores. That test caught it.
  A replica of v0.4.0 cannot say, so a Go reader of that release opens no post for all keys (`TestAnOldReplicaMayBeginWithAllKeys`).
- Nine prefixes already made a digest, so a tenth needed a `retire`. A digest is now used only past 8 KiB, and reports carry the real prefixes.

It also showed the false yeses that remain before an upgrade is complete. `TestAWorkerThatReportsNoKeysFillsNoPost` is marked. A core could save its posts as a receiver does, and a standby could pass on its guests' keys.
