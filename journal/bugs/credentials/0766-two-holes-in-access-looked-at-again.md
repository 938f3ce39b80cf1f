# Two holes in access, looked at again (open)

Both were **found by** a reader of the promises, and entry 373 has their causes. These fixes were thought through, and none was built.

**Any reader can report under any name.** Test: `TestAnotherHolderCannotReportForAnApplicationThatHasGone`.

- If `Report` alone could not take a name from another holder, the test would pass. But the liar need only subscribe first, which it may.
- If a name counted once for each holder, a standby with credentials of its own would leave the name missed after every failover. A node that restarts knows only names, so the liar would still win then.

**A `Subscriber` with one address trusts a revoked node.** Test: `TestASubscriberWithOneAddressLearnsThatItsNodeIsRevoked`.

- Addresses that the node names are the thief's choice, and credentials hold none.
- Asking for fresh signed ticks would expose a stolen receiver only as cut off. An honest one that is cut off must be waited for, and a stolen core signs its own.
