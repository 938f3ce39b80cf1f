# Renewals beside v0.4.0

Independent tests of the fixes to credentials, by a model, found these.

**`renew` succeeded beside an unused spare, although the running core would expire.** A core of v0.4.0 keeps one renewal for each name, that
of the latest key. No call can change that, so `renew` now fails if it has two for one name and such a core answers.
Test: `TestASpareAndARevocationBesideCoresOfTheLastRelease`.

**`issue --renew` can bring back rights that v0.4.0 has taken away.** That release writes only the holder's file. Once the file is taken out, the folder
is the same as if nothing had been narrowed. The only fix is to refuse every renewal of a file that was taken out unless it spells out all rights. That would
undo [2354](2354-a-renewal-forgot-rights.md) for all who never went back, so this stays open.
Test, expected to fail: `TestARenewalBringsBackNoRightThatTheLastReleaseHasTakenAway`.

**A renewal extends a copy.** Entry [2357](2357-a-copy-is-renewed-with-its-original.md) shows that no fix is possible.
Test, expected to fail: `TestARenewalExtendsNoCopyOfAFile`.
