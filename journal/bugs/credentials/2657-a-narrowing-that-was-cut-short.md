# A narrowing that was cut short revoked nothing

An independent test of the operator's tools, by a model, killed an `issue --renew --allow` of 1,000 names, and repeated it. The earlier files of the
names that the first run had reached stayed valid.

**Cause.** The revocations came after all files, and the repeat compared with files that were narrow already.

**Fix.** `issued.json` first notes which names are being narrowed. Each issue and each revocation then revokes the earlier files of those that have their new one.
To revoke first would have shut out holders who never got a file, and `--count` leaves revoked names out.

**Test.** `TestANarrowingThatIsCutShortStillRevokesTheEarlierFile`.
