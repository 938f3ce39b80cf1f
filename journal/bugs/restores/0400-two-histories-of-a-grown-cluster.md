# Two histories of a cluster that had grown

**Found by** an independent tester of the operator's tools, in two ways.

- A cluster of one had grown to three, and its founder was formatted or restored alone. It founded an epoch by itself. Both sides acknowledged commands for good, and receivers followed the new one.
- Cores that were added after a backup, and were down during its restore, returned and served the undone history for ever.

**Cause.** A founding meets all cores of its list, which is that of `init` or of the backup. It ignored all others, and never sent them anything.

**Fix.** The added cores dial the ones that they have lost, and tell their list. So:

- A draft listens for a second, and is not founded once it has heard a seated core with a history, from outside its list.
- A core answers one of an earlier history on that one's own connection. If it has a quorum, the other stops deciding and serving. The later history wins because receivers follow it.
  The quorum is asked so that one core, left over from a restore that was taken back, stops nobody.
- Added cores that start, and hear no founder, listen for a second before they take clients.

Nothing is deleted. Emptying the folders of a mistaken format lets the earlier history go on.

**Cost.** Each format and restore takes a second longer. A `Seating` has two more fields.

**Limits.** Two lists with no seat in common never dial each other. And one old copy of the only founder, put back from before the growth, still recovers alone, which condition 2 excludes;
by the same rule the added cores then stop, if they had gone further.

**Tests.** `TestADraftIsNotFoundedBesideCoresThatWereAdded`, `TestOnlyALaterHistoryWithAQuorumOustsACore`, `TestAddedCoresListenBeforeTheyConfirmEachOther`, `TestAddedCoresThatMissedARestoreStopWhenTheyHearOfIt`.
