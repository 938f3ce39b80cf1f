# A narrowed name kept its rights (S10)

**Found by** an independent test of security, by a model.

**How it showed.** A name was narrowed to `east/`, and its earlier file still committed under `west/`.

**Cause.** Rights are in the certificate, and nothing ended the earlier one.

**Fix.** An `issue` whose flags take a right away revokes the earlier files in the authority's folder. It calls no node,
so it says to run `tidewater revoke`, and the old file works until a node has heard. Refusing until the name is revoked
would stop the client for every such change, also in the upgrade step for `--publish leases`.

**Test.** `TestTakingARightAwayRevokesTheEarlierFile`.

**A copied file is renewed too, and that has no fix.** A copy has every secret that the owner has, so whatever the owner
can fetch or prove, it can. Only a step outside the cluster tells them apart: `issue --renew`, and installing the new
file. After that the old key is no longer renewed.

**What failed.** At first a file that was taken out of the folder counted as having no rights, as a test by a model
showed. Counting it as having all was a new bug, which a third model found: a renewal with the same rights cut off the running
holder. `issued.json` now notes the rights. For a file that v0.4.0 issued and that has left the folder, nothing can tell, so
`issue --renew` says what to revoke.

**Left open,** as a fourth model found: a plain `issue --renew` takes the rights to keep from the file alone, as in v0.4.0. `complete`
should take them from `issued.json` when the file is gone. `TestARenewalKeepsTheRightsOfAFileThatWasTakenOut` is marked.
