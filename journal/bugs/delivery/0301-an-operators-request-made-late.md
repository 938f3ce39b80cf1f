# An operator's request, made late

An independent tester of the operator's tools cut one core off just as `snapshots withdraw` asked it. The command went on to the next core and succeeded. The right state was published at
that index, and the log trimmed. When the cut healed, the first core's copy of the motion was ordered too, and withdrew the good snapshot. `retire` did the same, and a trim that had been refused was made.

A core cannot take back what it has sent. So these motions, and `name`, now say in which block their core saw the lines last change, and are refused if they have changed since. The core
asks again only while the operator's call lasts. The same could bring a withdrawn snapshot back by a late copy of its publish, so a withdrawal now voids those, as a sweep does.

The first test passed without the fix: its cut dropped what was sent, where a network may deliver it afterwards.

Tests: `TestARequestThatACutOffCoreMakesLateChangesNothing`, and a row of `TestMotionsAboutSnapshots`.
