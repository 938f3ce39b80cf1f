# Names at cores, after a restore and after a removal

## A restore forgot them

**Found** in entry [1900](../workers/1900-every-served-worker-counts.md). A name began at a core after the backup, and `await` said yes without it after the restore.

**Cause.** Only the lost log had it. A receiver that outlives a restore recalls its own names, but no core outlives one.

**Fix.** The cores deposit that part of the roster with each receiver, which hands it back after a restore. Until one has, the cores are `unknown`.
An operator can end that with `expect CORE`, and `expect CORE/NAME` now works. No motion changed.

To ask an operator after every restore would be simpler, but would fail each `await` that works today after a restore of the cores alone.
As with a receiver's own names, word takes up to 2 s. So a name is still lost if no receiver that outlives the restore was polled after it began.

**Tests.** `TestARestoreForgetsNoSubscriptionAtACore`, `TestTheCoresNamesAreUnknownIfNoReceiverOutlivesARestore`.

**Cost.** One more command after a restore that no receiver outlives.

## A removed core was awaited

**Found by** an independent test of `await`, by a model. It stayed `silent` until a `retire`, since its names outlived it in the roster.

**Fix.** `await` leaves out the names of a core that is not in the list. A worker that has moved on to another core counts there, as a worker or [a guest](../workers/2351-a-guest-that-no-node-counts.md).

**Test.** `TestAwaitWaitsForNoRemovedCore`.

## Going back left a core silent

**Found by** the same test. v0.4.0 takes a core's entry in the roster for a depot, which never answers. So after a rollback its `await` failed until a `retire`.

**Fix.** The roster has a core's names behind an `@`, which no name that v0.4.0 awaits can start with. To log them only from format 6 on would have given a false yes until `finalize`.

**Test.** `TestAwaitWorksAfterGoingBackWithANameAtACore`.
