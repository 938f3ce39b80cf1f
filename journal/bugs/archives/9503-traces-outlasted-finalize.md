# `verify` excused a missing epoch for ever, if that was witnessed in format 6

A tester cut a copy down to the object `witnessed` of its first epoch, beside a retention. `verify` passed it, since the retention of v0.5.0 leaves just that.
A review then saw that the excuse outlived its reason: no such writer runs after `finalize`.

**Fix.** The first run in format 7 deletes the traces of the epochs that are still there. Test: `TestVerifyNoticesACopyThatWasCutAfterFinalizeBesideARetention`.

**Left.** A copy that was cut before `finalize` has the same objects as a sound archive. `verify` now says that it cannot tell, but exits 0, or it would fail that
archive for good. `TestVerifyNoticesACopyThatHasOnlyTheTraceOfAnEpochBesideARetention` stays marked.
