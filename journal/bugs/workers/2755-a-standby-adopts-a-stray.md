# A standby adopts a worker that never reached its first address

**Found** in entry [2351](2351-a-guest-that-no-node-counts.md). Such a worker ended or was paused, and `await` said yes.

**Cause.** A standby could not tell it from a guest that its own node misses.

**Fix.** The worker knows. It calls itself a stray until its first address has answered, and then tells each standby. A standby adopts a stray that goes
before that: it counts one more worker of the name, in every zone, until a `retire`. The data folder and the roster keep that count like any other.
An application that merely starts before its receiver needs no operator, which was the objection in that entry.

| option | why not |
| --- | --- |
| A later stray takes its place | Depots may share credentials and a standby, so that is a guess |
| Put each stray in the roster at once | A fleet's start would fill a standby's 128 places, and each would need a retirement without an operator |

**Cost.** A worker that starts and ends while its first address is down needs a `retire`. A named subscription that has used a standby reports once more at its end.

**Still open.** A standby that fails before it has adopted the stray, and clients that do not set the field. `TestAwaitMissesAStrayThatEndsWithItsStandby` is marked.
After a standby's restart, an adopted stray counts only in that standby's zone.

**Tests.** `TestAwaitMissesAWorkerThatEndedBeforeItReachedItsFirstAddress`, which was marked, `TestAStrayThatHasGoneIsMissedInEveryZoneUntilItIsRetired`,
and `TestAStrayThatReachesItsFirstAddressNeedsNoOperator` for the other side.
