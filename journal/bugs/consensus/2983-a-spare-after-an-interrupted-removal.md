# A spare after an interrupted removal

**Found** by an independent test of entry [2653](../credentials/2653-no-later-step-undoes-a-revocation.md), by a model, and staged again on real processes. A removal was complete in the cluster, and the command failed before it
wrote the ending. `verify` refused an archive that the removed core's key had then forged. `cores replace` issued a spare, and with that file `verify` passed it. After a removal by v0.4.0
it passes with or without a spare. In both cases `revoke` makes it fail again.

**Cause.** Without an ending, the date is only in the name's latest revocation, and the spare's takes its place.

**It stays open.** The authority cannot tell a removal that was interrupted from one that never happened, and `cores replace` must work with no core to ask.

| option | why not |
| --- | --- |
| Note the removal first, and refuse a spare meanwhile | A removal that is stuck because its core has died needs just that spare |
| Sign the ending first | A core may take hours to leave, or never do, and sound archives that it signed meanwhile would fail |
| Every spare brings an ending | It may start much later. Entry [2208](../archives/2208-what-a-test-of-these-fixes-found.md) undid the like |

None would stop a forger who sets a clock back to before the removal, which is a known issue of its own.

**Test,** expected to fail: `TestASpareUndoesNoRemovalThatWasInterrupted`.
