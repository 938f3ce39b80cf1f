# A slow clock revoked nothing (S23)

**Found by** an independent test of security, by a model.

**How it showed.** The authority's machine had its clock set back by ten minutes. `revoke`, `cores remove` and `cores
replace` exited 0, and the files stayed valid.

**Cause.** A revocation voids what was issued up to a time, and both times came from the clock.

**Fix.** The folder orders them, in `admin/order.go`. A revocation reaches at least to the name's file and to
`issued.json`, which stands for files that were taken out. New credentials are dated after their name's file and its
revocation. Without that half, they would be born revoked, and `--keep-latest` would spare the old key. A certificate's
validity still goes by the clock.

**Test.** `TestAClockThatIsSetBackAltersNoRevocation`.

**Weighed and lost.** Revoking a day ahead needs no record, but v0.4.0 would issue only void files for that day.

**What failed.** The first version noted one time for all names. A test by a model showed that one issue by a fast clock
then postdated other names, which a copy of the folder could no longer revoke. `TestAFastClockPostdatesNoOtherName`.
